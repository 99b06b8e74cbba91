# A Python step failed if a task's program removed the task's file

**Showed.** A step whose tasks each run `gzip` on their own file did not finish, and was refused at its resume, since
each file was "no longer an input".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** An input that was gone counted as changed, unless Python had removed it. Even then, no task was taken to
name it any more.

**Fix.** A file that only one task names, and that goes during that task's call, keeps its version and its task. One
that comes back with other content is a change.

**Test.** `test_a_program_may_use_up_the_file_of_its_own_task` in `python/tests/test_resumes.py`.

**Cost.** If someone else removes such a file during its task's call, and the call succeeds, its result is kept.
