# A power cut can hide an output that has been seen

**Showed.** The file server lost power between the output's rename and the `fsync` after it. The output was gone until the job put the same bytes there again. No command had exited with 0. It breaks P10.

**Found by.** [The independent check](../../independent-check.md), in schedules 300061 and 320011.

**Cause.** Others can see a rename before it is durable.

**Limit.** No fix is possible. Some one call makes the output's name, be it a rename, a link or a `mkdir`, and others see the name from then on. Only a later `fsync` promises that it is durable, and the power may fail between the two. Go by the exit status, and not by the folder.

**Test.** Expected to fail: `known_issues::ending::the_output_is_not_seen_while_a_power_cut_could_take_it_back`. It holds up the `fsync` and sees the output; it cuts no power.

**Cost.** None.
