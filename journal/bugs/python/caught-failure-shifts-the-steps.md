# A caught failure failed later steps, hid a mended input, or barred the resume

**Showed.** A script caught `JobFailed` and went on. After an error of over 200 lines, every later step was reported as failed. After a stop, a mended input was skipped again. Both ended with status 0. A script that caught only its own error could never resume. An error with the words "not written" had its step run twice.

**Found by.** An independent test.

**Cause.** A step's number was its place among the successes, so a failed step met its successor's folder. The refusal of that was the same exception as a failure, and the two were told apart by a pattern on the tail of stderr.

**Fix.** [The nth step has number n, and an outcome has a kind](../../python-outcomes.md).

**Test.** `test_caught_failures.py`.

**Cost.** A script that calls `run` again for a failed step does its saved tasks again. If that step succeeds at once in a resume, the next one needs `overwrite=True`.

**Later.** An independent test of the fix found that a step which failed in a new run still counted with the inputs of its old result, so the next step met "two versions". Only steps that have given the script a result count now.
