# One host with hung tasks stops the whole map while storage is slow

**Showed.** Tasks hung on one host of three, and look-ups took 0.3 s. 32 sound threads were idle for good.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Hung tasks counted against the throttle's window, and in the end filled it.

**Fix.** Overdue tasks, and those queued behind them, take no room in the window unless storage itself has stopped
answering.

**Test.** `throttle::tests::hung_tasks_do_not_fill_the_window_unless_storage_hangs_too`.

**Cost.** A congested server gets a little more load. Reports have a new field.
