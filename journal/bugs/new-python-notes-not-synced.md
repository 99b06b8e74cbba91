# The notes of what functions had read were not synced, and their loss hid an edit

**Showed.** The notes were emptied by hand, as a power cut may leave files that were never synced. A resume then mixed two versions of a file, with status 0.

**Found by.** A tester of the operator's chores.

**Cause.** A note was linked without `fsync`, though the work that depends on it is saved durably. An empty one was passed over.

**Fix.** A note is durable before its call returns. One that cannot be parsed is an error that names it. Notes of what a task does to its own files, which may be thousands, are still not synced.
At first they were, and a tester showed that those calls used up a worker's room for noting what it reads.

**Open.** A note that someone deletes, while keeping the rest of the state folder, is still not missed. The saved work would have to list its notes, and the engine knows nothing of them. That has not been tried.

**Test.** `test_notes_of_what_functions_have_read_are_synced_and_are_not_lost_in_silence` in `python/tests/test_faults.py`. `test_a_task_that_writes_many_files_still_has_its_reads_noted`. Expected to fail: `test_a_resume_misses_notes_that_have_been_deleted`, in `test_resumes.py`.

**Cost.** Two syncs for each call that uses a file which its worker has not met before.
