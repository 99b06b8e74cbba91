# One unreadable lane failed its sample's listing, even with `--keep-going`

**Showed.** Every read of one of 130 lanes failed. With `--keep-going`, none of the other 129 was saved.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A listing reads [excerpts](storage-16-swapped-inputs-unnoticed.md) of every lane, and its first error ended it.

**Fix.** Such reads are repeated for four seconds. With `--keep-going`, the lane is then listed without excerpts, and fails its own task. The listing still fails
if no lane of the batch can be read, as on a bad mount, or if saved work has read that lane and it has to be compared.
Hosts compare excerpts only if both have read all of the source's. At first they always did, so one host of two that could not read a lane stopped the job.

**Test.** `views::a_lane_that_cannot_be_read_fails_only_its_own_task_if_the_job_keeps_going` and the one after it.

**Cost.** Four seconds for each 1,024 lanes that have such a one. A listing has nine more bytes. Should the lane's task succeed after all, a resume is refused, with a way out, once that lane has a new change time.
