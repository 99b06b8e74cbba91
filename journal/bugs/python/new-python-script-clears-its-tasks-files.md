# A script that begins by clearing its folders resumed without its tasks' files

**Showed.** A script emptied `work/`, step 1 wrote files there, and step 2 listed them. On a resume the folder was emptied again, step 1 was reused, and step 2 found nothing, with status 0.

**Found by.** A tester of the Python module, as a lead. The author reproduced it.

**Cause.** What a step writes is no input, so nothing compared it.

**Fix.** Each worker notes the first three files that it leaves behind (`_made`). A step has changed if the script has removed one on its way there, from Python or by a command with `rm`. Logs are left out.
So are files that it had removed after the step: a tester showed that the first fix refused a loop that clears its scratch folder. Each host looks again before it publishes, since only one may have cleared.

A worker's first three commands also have the folders that they name searched for new files. One that then goes as the step runs was another task's draft, for which a tester had a job refused. A launch that clears them and ends before the step leaves no sign, so it is enough
that the next one *would* remove a file that is gone, unless a launch has missed that after the step, when a later one may have used it up.

**What stayed open in 0.1.0.** Files in a folder that no command names are not noted. A script that removes only what it finds, as by `glob`, shows nothing once an earlier launch has left it nothing.
An attempt took a search in a statement that removes files for their removal. It refused a sound script that sweeps up `*.tmp`, and was taken out. To refuse whenever a noted file is gone would refuse each job whose tasks leave files on their hosts' own disks. A step that is stopped half way is refused if the script then clears its tasks' files,
though they may be mere scratch: nothing shows whether a later step needs them. So is one whose files a later step has just used up as all were killed, and one that clears logs which no name shows to be such.

**Closed.** All files that tasks make are seen by [the watcher](../../python-scripts.md), and must still be there at a resume, unless the job itself has removed them after the step.

**Test.** `test_a_step_no_longer_holds_once_the_script_has_begun_by_removing_its_files` and the tests after it, in `python/tests/test_resumes.py`.

**Cost.** That holds for logs and scratch files too, unless `host_path` names them. `test_nor_for_the_scratch_files_of_a_step_that_was_stopped` is expected to fail for [that refusal](new-python-unchanged-job-refused.md).
