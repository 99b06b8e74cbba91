# A task that woke from a pause put an old round's file over a newer one

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). A task can open only files of its own attempt, so one that wakes writes where nobody reads. The lease is deleted. The test is in `python/tests/test_task_files.py`. The rest of this page is about d638dbd3.

**Showed.** A host was paused in round 1, and woken after round 2. Its task finished its rename, and the last step read round 1's file.

**Found by.** An independent test of the clients.

**Cause.** A worker runs on until its node has learnt that the job went on without it.

**Fix.** Before a task changes a file, its node looks whether the step has been finished, unless it has just looked (`jobs/python/fence`).

**Was open.** A write to a file that the task has open already is not traced, so it still lands on the newer version, with status 0. Tasks avoid that by writing under another name first. No fix was tried. It would take a stop in the tracer for each write, and that would still miss a mapped file.

**Test.** `test_a_task_that_wakes_after_its_step_changes_no_file` in `python/tests/test_whole_job.py`. That in `python/tests/test_woken_task.py` is expected to fail.

**Cost.** Up to four calls to storage a second, for each node whose tasks change files.
