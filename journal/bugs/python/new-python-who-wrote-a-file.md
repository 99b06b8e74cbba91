# A Python job cannot always tell its own writes from other people's

**Showed.** A file that is added to a task's folder while the script runs, or within 10 s of a kill, passes for output:
the step is reused, with a warning. The other way round, a step fails if several tasks name a file that was there
before, and a program such as `tee` or SQLite writes it. And a step was refused once a later one had rewritten or used
up a file that it read, which is mended.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only Python's own writes and a shell's `>` are seen. For the rest there is only the date.

**What stayed open in 0.1.0.** Steps now note which older files they write or remove, in one place for the run. An earlier step reads that
only when it finds a change, and excuses one that came while the script ran. For the rest, take two runs in which a task
starts a tool, and a file in its folder appears or changes meanwhile. In one the tool has written it, perhaps by way of
a server or another host, and the job must go on. In the other a colleague has, and it must not. Names, dates, owners
and all that Python sees are the same. inotify, which was [tried](jobs-03-python-resume-misses-unseen-inputs.md), names
no process, and sees one host.

**Closed.** No date decides any more. [The watcher](../../python-scripts.md) sees each change that the job's own processes make, and any other is somebody else's. So is one that a server makes for a task.

**Test.** `test_a_sample_that_is_added_while_the_script_runs_is_not_taken_for_output` and `test_a_log_that_all_tasks_name_is_no_input`, in `python/tests/test_resumes.py`.

**Cost.** A folder that a server writes for the tasks takes `host_path`.
