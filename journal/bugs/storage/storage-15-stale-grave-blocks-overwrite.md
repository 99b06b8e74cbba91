# An old grave blocks `--overwrite` for good

**Showed.** With `--state` on another file system, a job that was started afresh and overwritten failed at its last rename, and so
did every rerun.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The hidden folder beside the output outlives the log, and graves were named for epochs, which start again.

**Fix.** A grave's name has the log's id too. The looks at the old output return errors, so none puts the marker in an empty
grave.

**Test.** `publishing::a_trash_of_an_earlier_job_is_in_nobodys_way`.

**Cost.** Part of format 8.
