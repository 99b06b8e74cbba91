# A shared file that was missed for a moment ended the launch after it had been loaded

**Showed.** One host lacked a mount for a second. Two epochs later it had the file and was at work, and then all hosts exited with its old error.

**Found by** the author, in the simulator.

**Cause.** The error ends the launch unless a check shows it to be that host's own. By the time of the check the mount was back.

**Fix.** The error lapses when a new epoch has the files loaded again. If it is real, that meets it again.

**Test.** `sick_hosts::a_miss_ends_nothing_once_the_file_has_been_loaded_in_a_later_epoch`.

**Cost.** None.
