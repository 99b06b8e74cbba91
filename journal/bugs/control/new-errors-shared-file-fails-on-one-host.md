# One member's error in the middle of a shared file ended the launch for all

**Showed.** With `EACCES` on one host's large reads of a shared file, all three hosts exited 1. `EIO` did no harm in that test, since others took over its share while it tried again.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The chore by which a host compares itself with its witnesses reads only the first byte. It passed, so the error was taken for everybody's.

**Fix.** After an error that a mount can give, the member [steps down](new-errors-leader-cannot-use-one-folder.md), and fetches the files from the others. If that fails too, it stands by and exits with them.

**Test.** `sick_hosts::a_member_that_alone_cannot_read_a_shared_file_to_its_end_ends_no_other_host`.

**Cost.** A bad block that every host meets takes up to three epochs to fail the job. Three hosts that each meet such an error still fail it, and the same command resumes it.
