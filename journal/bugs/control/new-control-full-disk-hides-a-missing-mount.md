# One host's missing shared file ended the launch if the disk was full just then

**Showed.** In the simulator, a host lost the mount of a shared file as the job began, and the disk was full for five seconds. All hosts exited 1, for a file that was there. So they did if both hosts that it asked had just been lost.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** That host asked others to try a whole chore. They read the file, failed to write, and answered only that they had failed too.

**Fix.** A host that has missed a shared file asks them only to read. If none answers, it resigns.

**Test.** `sick_hosts::so_is_one_that_loses_a_shared_file_while_the_others_cannot_write`, and the next.

**Cost.** One more kind of request between hosts.
