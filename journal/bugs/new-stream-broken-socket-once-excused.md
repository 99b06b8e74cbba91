# A program that should have died of a broken socket was once let pass

**Showed.** In one run of CI, at a load of over 200, `sigpipe_fails_the_attempt_if_the_next_stage_still_reads` failed: the mapper `client; echo` was taken to have succeeded. It has not recurred in 600 runs of that test, nor in 50 of all its crate's tests.

**Cause.** Not known. Either the program's write did not fail, and the test is at fault, or the watcher excused its SIGPIPE. It does that if the program holds the write end of any pipe that has no reader, even one that it did not write to. In a job, that would lose the program's lines.

**Open.**

**Test.** That one, which passes as a rule.
