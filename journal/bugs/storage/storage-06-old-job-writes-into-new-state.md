# A job that outlives its state folder commits into the next job's log

**Showed.** A paused job's state folder was removed, and an edited command started. The old job woke, sealed its output in the new
log, and the new command later exited 0 with that.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** No record said whose log it was for, and the two jobs used the same names.

**Fix.** Every record has the id of its log, and a process that knows one log refuses the records of another. A writer makes its
draft, checks the log, and then links the draft, so no pause lets it into another log. A manifest or a listing is likewise opened, checked for,
and then written. Staging folders carry their launch's id. Clean-ups go through the state folder that the process holds open, and
not through its path.

**Test.** `state_folder::a_job_that_outlives_its_state_folder_changes_nothing_of_the_next`, which pauses it at six places, and a
unit test of the log.

**Cost.** Format 8. Each commit reads the last record twice. In return it no longer syncs every folder above the log.
