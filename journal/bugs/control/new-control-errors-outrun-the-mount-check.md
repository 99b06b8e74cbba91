# One host's errors in writing failed the job, if storage was slow

**Showed.** Every sync failed on one host of three, and took 0.4 s on the others. All three exited 1.

**Found by** a tester of the promises.

**Cause.** A failed save is made again in a new epoch, and the third failure ends the job. That came before the witnesses had shown the host that the fault was its own.

**Fix.** The new epoch waits for that check, for up to 30 s.

**Test.** `health::tests::a_failed_save_is_not_made_again_while_its_host_checks_its_mount_unless_that_hangs`.

**Cost.** After an error that passes, saves and waves go on only once the check has made a few syncs. Mapping goes on meanwhile.
