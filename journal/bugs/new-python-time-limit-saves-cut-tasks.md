# A scheduler's signal cut tasks' programs short, and the tasks were saved

**Showed.** Functions read lines from a program, without asking its status. After `scancel`, the resume gave 840 lines of 1,200, with status 0.

**Found by.** A tester of the clients, under Slurm.

**Cause.** Slurm signals every process. The program died, while the worker ignored the signal so that its node could stop in order. The function returned, and the last save took its pairs.

**Fix.** A worker that has had such a signal reports no more success. Its node hangs up, or else the attempt fails after 10 s.
Children may be signalled first, so a worker that has started any waits a little before it answers.

**Open.** A program that is ended longer before its worker, or alone, as for want of memory, costs its lines if the function does not ask its status. So it would in plain Python.
No fix is possible. Take two runs in which a program dies of SIGKILL after some lines. In one the kernel has sent that, and the call must fail. In the other its own watchdog has, as the function intends, and the call must count. A status names no sender.

**Test.** `test_a_call_does_not_count_if_a_signal_to_stop_may_have_cut_its_program_short` and the next two in `python/tests/test_faults.py`. Expected to fail: `test_nor_if_it_gets_it_long_before_the_worker`.

**Cost.** Once a worker has started a process, each call takes 5% longer: at least 5 ms, and at most 0.2 s. A program that runs `kill 0` fails its task, as it would end a plain script.
