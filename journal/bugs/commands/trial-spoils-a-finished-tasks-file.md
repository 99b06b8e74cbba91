# A sick host's trial empties the file of a finished task

**Showed.** Mappers ran `tool >res/$LOGSTEP_TASK`, and the reducer read those files. On one host of three the tool was broken. The job ended with status 0, and 590 lines of 600.

**Found by** an independent test.

**Cause.** To tell a bad host from a bad task, the host runs a task that has succeeded elsewhere, both before its exclusion and until it is mended. That dropped the task's pairs, but not its other effects. 0.2.0 has it too.

**Fix.** A trial changes no shared file, and no existing one under `--host-path`. What it appends is dropped, as is what it writes in place, as `dd conv=notrunc` does, and the watcher refuses any other change, which ends the trial. A task that has side effects and no watcher is not run at all.
The host's real failures then count in the trial's place, and it returns once it has served its time.

**Test.** `sick_hosts::no_trial_changes_the_files_of_a_task_that_has_succeeded` and `no_trial_writes_in_place`.

**Cost.** In such a job, two or three failures in a row exclude a host. One that is still sick returns after 10 s, then after 40 s, and so on, and costs two epochs each time.
