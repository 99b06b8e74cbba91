# A power cut can hide an output that has been seen

**Showed.** The file server lost power between the output's rename and the `fsync` after it. The output was gone until the job put the same bytes there again. No command had exited with 0. It breaks P10.

**Found by.** [The independent check](../independent-check.md), in schedules 300061 and 320011.

**Cause.** Others can see a rename before it is durable.

**Open.** No fix is possible. The rename and the `fsync` are two calls, and the second cannot come first. Go by the exit status, and not by the folder.

**Test.** Expected to fail: `known_issues::ending::the_output_is_not_seen_while_a_power_cut_could_take_it_back`. It holds up the `fsync` and sees the output; it cuts no power.

**Cost.** None.
