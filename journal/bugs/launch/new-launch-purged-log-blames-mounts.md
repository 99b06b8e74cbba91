# A rerun blamed the mounts for a log whose first records were purged

**Showed.** The hosts of a finished `call` job failed one at a time, over many minutes, with "log is not on the storage that the job shares".

**Found by.** A tester of the operator's chores.

**Cause.** The check of the sources counted the log from its start, found it empty, and took that for a wrong mount, which is tried again.

**Fix.** It first looks for a gap, which is refused by name on all hosts.

**Test.** `state_folder::a_finished_job_does_without_an_earlier_jobs_records_and_still_notices_an_edit`. Since inputs have had [receipts](../../receipts.md), that rerun needs none of the purged records, and passes.

**Cost.** Two listings of the log's folders for each such check.
