# The notes of what functions had read were not synced, and their loss hid an edit

**Showed.** The notes were emptied by hand, as a power cut may leave files that were never synced. A resume then mixed two versions of a file, with status 0.

**Found by.** A tester of the operator's chores.

**Cause.** A note was linked without `fsync`, though the work that depends on it is saved durably. An empty one was passed over.

**Fix.** A note is durable before its call returns. One that cannot be parsed is an error that names it. Notes of what a task does to its own files, which may be thousands, are still not synced.
At first they were, and a tester showed that those calls used up a worker's room for noting what it reads.

Deleted notes were not missed either. Now each record of how an input first looked has an empty folder, which shows its loss (`keep`). At first that lay beside it, and was lost with it. It is now in `witnesses/`, so a deleted or restored `inputs/` is refused. A state folder with steps
must also have `inputs/` and `runs/id`, its oldest file, which a purge by age takes first.

**Open.** A copy that was made as the job ran may have older notes and witnesses than its saved work, and nothing shows that. Only the engine's own record of a phase could.
That was not built: the leader would list up to ten million notes at each commit, since they do not pass through the engine. Copy a state folder only while the job is stopped.

**Test.** `test_notes_of_what_functions_have_read_are_synced_and_are_not_lost_in_silence` in `python/tests/test_faults.py`. `test_a_task_that_writes_many_files_still_has_its_reads_noted`. `test_a_resume_is_refused_if_notes_have_been_deleted`, in `test_resumes.py`, whose last case is expected to fail.

**Cost.** Two syncs for each call that uses a file which its worker has not met before, and a folder for each note.
