# One host's failed write lost all hosts' unsaved work at a stop

**Showed.** In the simulator, a job of six hosts got `SIGTERM` while one had a wrong mount. Nothing was saved, and all six exited 1 with that host's error.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A save that fails is made again in a new epoch, but a job that was stopping never asked for one.

**Fix.** It does, as it did for a save that stalls. The limits are those of any save: an error on every host, or in three epochs, fails the job.

**Test.** `coordinator::tests::a_stop_whose_save_fails_saves_again_in_a_new_epoch_unless_it_fails_on_every_host`.

**Cost.** Such a stop takes a few seconds more.
