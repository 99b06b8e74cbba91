# A resumed Python script reads the notes of every host

**Showed.** After a stall of MooseFS, a resumed script waited 125 s to read one file in `inputs/step-1-*/opened-*`. And
if each of 8,000 hosts has notes, a resume opens 64 million files for each step. That has not been timed.

**Cause.** Each host appends to a file of its own in each launch, if its functions use files that are not noted yet.
Every script reads them all, to work out the same settings. The server keeps a stalled writer's file locked.

**Open.** No fix has been tried. Skipping a file could let a changed input pass. Files that are written once and named
by their content would be neither locked nor repeated, but there would be one for each task that has inputs of its own.
One host would have to compare for all, before the hosts have met. The job is delayed, and loses no saved work.

**Test.** `test_a_resume_does_not_open_each_file_that_an_earlier_host_has_appended_to` in
`python/tests/test_resumes.py`, which is expected to fail. It shows the cause, since only a server can lock a file so.

**Cost.** None.
