# A task that runs a while before it takes down its host takes down every host

**Showed.** A task that killed its host after 2 s cost all 12, and was never named. Also the first half of `control` 7.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** It was overdue, so each new epoch started it on an idle thread. When one host died it still ran on another,
and so was never an orphan. And any task that was pending passed for an orphan, even one that had finished or was never
dealt.

**Fix.** The waits between further attempts outlive epochs, and double (`second_attempts`). A task with several attempts
counts as an orphan of any loss. A suspect, or a task that has crashed, is left alone for twice as long as it has been
watched, and 10 s at least. Only tasks that a node had are orphans. Four lost machines convict a suspect, since two were
lost before.

**Test.** `bad_tasks::so_is_one_that_runs_for_a_while_first`, `second_attempts::tests`,
`health::tests::a_task_that_was_finished_or_never_dealt_is_no_suspect`.

**Cost.** A hung task gets its third attempt later, and none gets a second in the 10 s after a leader is lost. A task
that takes minutes to kill, while threads are idle, still costs one more host for each doubling of that time.
