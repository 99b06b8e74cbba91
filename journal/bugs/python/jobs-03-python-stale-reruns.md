# Python reruns gave the old answer after an edit

**Showed.** Of 43 kinds of edit, 37 left the old answer in place under `overwrite=True`. A step was reused after the one
before had rewritten its files, a sample that was added after a kill was taken for output, and a file that was replaced
in mid-step gave a mixture.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Reuse rested on finding all that a function depends on by following the names in its code.

**Fix.** `overwrite=True` runs a finished job again: the number of the run is a setting of every step. A late host of
the launch that finished it waits `start_wait` for the others to begin anew, and else keeps the output. Without the
option, the script says that the output is the earlier one. A resume also compares all of the user's source that has
run, and the step before. Workers note listings, missing files, the words of commands, and what their forks read. Named
files are checked after each task, and before the seal. The guess at paths that the code puts together is deleted.

**Test.** All of `python/tests/test_resumes.py`, and `test_a_finished_job_is_run_again_and_that_run_resumes` and
`test_a_host_that_is_late_at_its_own_launch_does_not_start_the_work_again` in `python/tests/test_overwrite.py`.

**Cost.** Users wait again for every step of a finished job under `overwrite=True`, even after an edit to the last
alone; for all steps after one that is done again; and for a step above which they have edited the script, or in whose
modules they have edited anything but a later step's functions. A reducer that reaches `run` by way of a table counts as
such an edit. Each task costs a `stat` of the files that it names, and a step a second look at all. A changed input
takes 2 s to be judged, unless the script is alone and had ended in order.
