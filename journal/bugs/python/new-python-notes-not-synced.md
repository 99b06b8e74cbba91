# The notes of what functions had read were not synced, and their loss hid an edit

**Showed.** The notes were emptied by hand, as a power cut may leave files that were never synced. A resume then mixed two versions of a file, with status 0.

**Found by.** A tester of the operator's chores.

**Cause.** A note was linked without `fsync`, though the work that depends on it is saved durably. An empty one was passed over.

**Fix.** A note is durable before its call returns. One that cannot be parsed is an error that names it. Notes of what a task does to its own files, which may be thousands, are still not synced.
At first they were, and a tester showed that those calls used up a worker's room for noting what it reads.

Deleted notes were not missed either. Now each record of how an input first looked has an empty folder, which shows its loss (`keep`). At first that lay beside it, and was lost with it. It is now in `witnesses/`, so a deleted or restored `inputs/` is refused. A state folder with steps
must also have `inputs/` and `runs/id`, its oldest file, which a purge by age takes first.

**What stayed open in 0.1.0.** A copy that was made as the job ran may have older notes and witnesses than its saved work, and nothing shows that. Only the engine's own record of a phase could.
That was not built: the leader would list up to ten million notes at each commit, since they do not pass through the engine. Copy a state folder only while the job is stopped.

**Closed.** The notes are gone. The engine keeps the table of paths, syncs it before the work that needs it, and refuses saved work whose table is missing, or shorter than its last phase says.

**Test.** `test_a_resume_is_refused_if_notes_have_been_deleted`, in `python/tests/test_resumes.py`, and `test_a_damaged_table_of_what_functions_have_read_is_not_passed_over` in `test_faults.py`.

**Cost.** None.
