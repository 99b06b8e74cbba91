# A scheduler's signal cut tasks' programs short, and the tasks were saved

**Showed.** Functions read lines from a program, without asking its status. After `scancel`, the resume gave 840 lines of 1,200, with status 0.

**Found by.** A tester of the clients, under Slurm.

**Cause.** Slurm signals every process. The program died, while the worker ignored the signal so that its node could stop in order. The function returned, and the last save took its pairs.

**Fix.** A worker that has had such a signal reports no more success. Its node hangs up, or else the attempt fails after 10 s.
Children may be signalled first, so a worker that has started any waits a little before it answers.

**What stayed open in 0.1.0.** A program that is ended longer before its worker, or alone, as for want of memory, costs its lines if the function does not ask its status. So it would in plain Python.
No fix is possible. Take two runs in which a program dies of SIGKILL after some lines. In one the kernel has sent that, and the call must fail. In the other its own watchdog has, as the function intends, and the call must count. A status names no sender.

**Closed.** [The watcher](../../python-scripts.md) sees who has sent a signal. One from outside the task voids the attempt, at any depth. The wait after each call is gone.

**Test.** `test_a_call_does_not_count_if_a_signal_to_stop_may_have_cut_its_program_short` and the next two, in `python/tests/test_faults.py`.

**Cost.** With `unwatched=True`, only a signal that the worker itself has had counts.
