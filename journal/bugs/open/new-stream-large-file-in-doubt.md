# A `chmod` of a large file that a task has read takes `--trust-dates`

**Showed.** A mapper read a file of 300 MB that was no `--input`. The job was stopped, the file got a `chmod`, and the resume was refused. It named `--trust-dates`, with which no work was lost.

**Found by** the independent check.

**Cause.** The watcher sees which files a process opens, but not the bytes. A checksum takes a second reading, so it is taken only up to 64 MiB. The files that Python's `tasks` name share that much, with at least 1 MiB each.

**Fix.** One node sums the large files that the first attempt has read, beside the work, up to 16 GiB in all (`used/large_files`). Those are the ones that tasks share.

**Open.** A large file that only later tasks read still takes the option. Summing every task's inputs made Python's binning 29% slower.
Nothing cheaper exists: a `chmod` leaves the same stamp as a `chmod` and an edit whose date is put back, so only a checksum from before tells them apart. That is a second reading of all such files in every job, however little of each a task needs.

**Test.** `ordinary_use::a_large_file_that_all_tasks_read_gets_another_mode`. Expected to fail: `known_issues::inputs::a_chmod_of_a_large_file_that_one_task_has_read_needs_no_option`.

**Cost.** Storage serves those files once more.
