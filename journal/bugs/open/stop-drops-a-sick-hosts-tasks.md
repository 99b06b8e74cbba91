# A stop gives up a host's finished tasks at its first failed write

**Found by** an independent test.

**Shows.** One host's writes give `EIO` for 3 s, just as all hosts get SIGTERM. The job stops with 79 of 101 finished tasks saved. All hosts exit with 75, and none says that work was dropped. If all have the errors, the stop waits and saves everything.

**Cause,** by the log. The failed save asks for a new epoch. The host fails its one probe and is left out, and the next leader halts at once, since the rest is saved.

**A fix to try.** While a job is stopping, let a host with unsaved tasks try for the usual 30 s before it is excluded. If it still fails, say how many tasks are lost. None has been tried yet.

**Test.** Expected to fail: `known_issues::storage::a_stop_outlasts_a_few_failed_writes_of_one_host`.
