# What a script read while logstep was at work did not count

**Showed.** A resume mixed two versions of a table that a generator of `tasks` had loaded, or a thread during a step. With `Path.glob` as `tasks`, one lost 6 chunks of 16. All exited 0.

**Found by.** An independent test of the clients.

**Cause.** `Job.run` paused the watcher for all of the script's processes, and only then went through `tasks`.

**Fix.** The list is made before the pause, and that holds only for the calling thread and what it starts. Other threads' reads count for the next step, but not those of files that the job is changing: at first a thread that showed progress failed the job.
A thread may read before a step in one launch, and during it in the next. So a read that only one launch has made is held over to later steps.

Under load its test failed in 40 of 96 runs. A child that stops before its parent's report was taken for the main thread's, and so for logstep's own. The thread that has it among its children now counts.

**Test.** `test_what_a_thread_reads_counts_whether_or_not_a_step_is_running` in `python/tests/test_script_inputs.py`, and `test_tasks_that_are_listed_lazily_count_as_the_scripts_listing` in `test_script_files.py`.

**Cost.** A thread that follows another program's log needs that in `assume_unchanged`. What threads only list or look for during a step does not count, since those that show progress do that.
