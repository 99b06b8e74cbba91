# A write through a read-write open was lost

**Found by** an independent test.

**Showed.** `echo x 1<>table; true` got `EROFS`, and the job ended with status 0 without the write.

**Cause.** That open did not fail the task, since SQLite tries it first and then opens the file for reading.

**Fix.** It fails the attempt, unless the same process goes on to read that file.

**Test.** Two rows of `fence::any_other_change_fails_the_task_by_name_before_it_happens`, with `;` after the write.

**Cost.** A program that tries such a file and then does without it needs `--host-path`.
