# A slow write that is the only one in its save is held against itself

**Showed.** A host that wrote 100 KB/s was not excluded, if it alone held a finished task when a save began.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** Only hosts that hold tasks write, and no other save starts meanwhile. So the median write was the slow one.

**Fix.** When overdue writes are most of the few that are known, the five most senior hosts each time a test write of 1
MiB. It counts as taking 125 ms at least, so that a cache sets no standard that a large save could not meet.

**Test.** `judge::tests::a_slow_write_that_is_alone_in_its_save_is_not_held_against_itself`,
`slow_hosts::so_it_is_if_no_other_host_has_anything_to_save`.

**Cost.** 5 MiB of writes in 30 s at most. A lone writer is found only if it is slower than about 2 MB/s.
