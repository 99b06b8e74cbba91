# A rerun blamed the mounts for a log whose first records were purged

**Showed.** The hosts of a finished `call` job failed one at a time, over many minutes, with "log is not on the storage that the job shares".

**Found by.** A tester of the operator's chores.

**Cause.** The check of the sources counted the log from its start, found it empty, and took that for a wrong mount, which is tried again.

**Fix.** It first looks for a gap, which is refused by name on all hosts.

**Test.** `state_folder::so_it_is_if_the_job_is_finished_and_its_listings_are_needed`.

**Cost.** Two listings of the log's folders for each such check.
