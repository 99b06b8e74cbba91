# One unreadable lane failed its sample's listing, even with `--keep-going`

**Showed.** Every read of one of 130 lanes failed. With `--keep-going`, none of the other 129 was saved.

**Cause.** A listing reads [excerpts](storage-16-swapped-inputs-unnoticed.md) of every lane, and its first error ended it.

**Fix.** Such reads are repeated for four seconds. With `--keep-going`, the lane is then listed without excerpts, and fails its own task. The listing still fails
if no lane of the batch can be read, as on a bad mount, or if saved work has read that lane and it has to be compared.

**Test.** `views::a_lane_that_cannot_be_read_fails_only_its_own_task_if_the_job_keeps_going`.

**Cost.** Four seconds for each 1,024 lanes that have such a one. With `--keep-going`, a host that alone cannot read a lane is outvoted, and of two hosts that stops the job.
