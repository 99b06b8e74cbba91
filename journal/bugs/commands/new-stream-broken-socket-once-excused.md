# A program that died of a broken socket was excused by another pipe

**Showed.** In one run of CI, `sigpipe_fails_the_attempt_if_the_next_stage_still_reads` failed: the mapper `client; echo` was taken to have succeeded. The load was
blamed, and 600 reruns passed. In fact the test failed whenever its process had inherited a pipe with no reader.

**Cause.** The watcher excused a SIGPIPE if the process held any pipe that nobody read, whichever descriptor it had written to. In a job, that lost the program's lines with status 0.

**Fix.** The signal is delivered as the write returns, so the registers still name the descriptor, for `splice` and `sendfile` too. Only that one is judged, and it must be a pipe that
the task has laid itself: a program that dies of logstep's own broken stderr has not finished either. If a handler raises the signal again, the first verdict stands.
A wrapper such as `timeout` raises its child's with no write, and is judged by its standard output.

**Test.** `only_the_pipe_that_was_written_to_excuses_sigpipe_and_only_if_it_is_the_tasks_own`.
