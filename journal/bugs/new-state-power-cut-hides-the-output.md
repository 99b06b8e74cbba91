# A power cut can hide an output that has been seen

**Showed.** The file server lost power between the output's rename and the `fsync` after it. The output was gone until the job put the same bytes there again. No command had exited with 0. It breaks P10.

**Found by.** [The independent check](../independent-check.md), in schedules 300061 and 320011.

**Cause.** Others can see a rename before it is durable.

**Open.** No fix is possible. The rename and the `fsync` are two calls, and the second cannot come first. Go by the exit status, and not by the folder.

**Test.** None that is expected to fail.

**Cost.** None.
