# A changed command took over a job that ran on another machine

**Showed.** A launch with another `--reduce`, and no `--overwrite`, dropped the saved waves of a running job of one host, and published its own output. That job exited 1.

**Found by.** A tester of the operator's chores.

**Cause.** Only `--overwrite` [watched for a running job](../storage/storage-03-running-job-overwritten.md). But a resume also undoes one, if it has another reducer, or if nothing is saved yet.

**Fix.** Every launch goes through that watch, if it drops saved parts or has other settings, input options, scripts or shared files. At first only settings were compared, and a tester took a job over with another `--input`.
The same command still resumes at once, even if its inputs have changed where no saved task has read them.

**Test.** `publishing::nor_is_it_taken_over_by_a_changed_command_that_could_resume_it` and the one after it.

**Cost.** After `kill -9`, a changed command waits for twice `--suspect-after`, and is refused while a host holds the job's lock.
