# Assembling the output starts from nothing after each failure

**Showed.** With a node dying every 8 s, neither the reading back of 24 parts nor the joining of 16 CRAMs ever ended, though each takes about 20 s.

**Cause.** Only a file of over 256 MiB had a bookmark. A join keeps no progress at all, since each epoch fills a new staging folder. A new launch ignores bookmarks.

**Open.** The reading is mended within a launch: every file of over 1 MiB has a bookmark, which is also written when an epoch ends, and each time that a slow reading has lasted twice as long.
Two things are left. A join starts afresh. Letting the next epoch fill the same file was rejected, since a paused node could then write into a published output: joined files must become saved work, with records of their own.
And a new launch reads linked files afresh, since it may come weeks later and a flipped bit moves no date. So one epoch must outlast the join, and one launch the reading. No saved work is lost meanwhile.

**Test.** `a_file_of_a_few_megabytes_is_read_only_once_in_a_launch`. Expected to fail: `epochs_too_short_for_a_join_do_it_between_them` and `launches_too_short_for_a_file_read_it_between_them`.

**Cost.** A small write for each file of over 1 MiB, and a few more while storage is slow.
