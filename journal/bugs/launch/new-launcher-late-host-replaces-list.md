# A late host's call wiped out the list of the hosts that had met

**Showed.** Task 0 came just after the others had met without it. Their caller kept the list that it had posted, and the
rest, who had yet to read it, met again with task 0. So there were two rosters, and the hosts of one only stood by. And
after any launch with a late host, `--overwrite` in a launch of the same identity gave the earlier output. That is a
second command in one Slurm step, or any launch by MPICH outside Slurm.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Calls and lists share one file. Task 0 called at once, whatever was there. Any late host calls in the end, and
from then on every task seemed to have been absent from the run, so none dared to start the job again.

**Fix.** Task 0 waits like any other if it finds a list without itself. The last list is also kept in a file that no
call replaces, and that says who was absent.

**Test.** `a_first_host_that_comes_just_too_late_leaves_the_list_to_its_readers` in `rendezvous.rs`, and
`launchers::a_late_host_does_not_make_the_others_seem_absent_to_the_next_command`.

**Cost.** One more file for each launch. If an earlier launch of the same identity lacked task 0, the next starts
`--start-wait` later.
