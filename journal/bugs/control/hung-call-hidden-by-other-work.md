# One hung call stopped all saves, all deliveries, or most tasks

**Showed.** One `fsync` of a manifest never returned. Nothing more was saved, and a crash 80 s later kept 6 of 489 finished samples. One hung rename stopped deliveries, and one hung probe of the throttle held 96 threads to 12 tasks.

**Found by.** An independent test.

**Cause.** The monitor measured silence for a whole node. Since teams go on during a commit, any pair or spill counted as that commit's progress. The probe reported the age of its one request for ever.

**Fix.** A piece of work has a *pulse*, which beats with each file call of its own threads (`io/pulse`). A commit, a save, an errand and a task's spill go by that alone. The steps of a wave wait for each other's pairs, so they still share a clock, but no other work moves it. A late probe is abandoned, and another is sent.
To pass a clock by hand to each call was the other choice. It would have touched every signature of `store` and `output`, and a forgotten one would show as a false stall.

An independent test of that found a second way to hide: a node reported only its oldest work, such as a long command of `--each`. It now also reports any commit, save or errand that is silent.

**Test.** `hung_calls`, `older_work_hides_no_silent_commit`, and `only_its_own_progress_moves_the_clock_of_some_work`.

**Cost.** A thread-local look-up and an atomic addition for each file call. A commit whose one call takes over 20 s now opens an epoch even while other work goes on, and that ends the calls under way.

**Left.** After one hung write of the heartbeat, `status` moves only with saves. A thread for each write mended that, and was taken out again. It gave every seed of the simulator another course, and one of those in `one_long_call_outlasts_the_loss_of_bystanders` then sent storage 2.04 times the calm run's bytes, for a limit of 2.
The thread was not the cause of that waste. Of 174 seeds from 420000000000, 4 fail so without this page's changes, and 6 with all of them. In the one that was traced, an idle member's loss discarded the wave of the long call. So that test passes by the luck of its two seeds, until [a loss no longer discards a wave](../open/loss-discards-a-whole-wave.md).
