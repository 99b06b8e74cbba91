# A mapper that a scheduler's signal had cut short was saved

**Showed.** SIGINT went to every process, as from `scancel --signal=INT`. The mapper caught it and exited with 0. The resume gave 1,095 lines of 1,200, with status 0.
After a first fix, `--map 'exec python m.py'` still did that, with any signal.

**Found by.** A tester of the clients, and then one of that fix.

**Cause.** Only the death of the command's shell told of the signal. But bash outlives a SIGINT that its program has caught, and a command may set a trap, or replace the shell.

**Fix.** While it waits, `reaper.c` has the shell die of SIGINT too. And the node is a witness that no command can remove: once it has had a signal to stop, no command of its counts.
Slurm signals one process after another, so the node waits a little for its own signal after each command, as [Python's workers do](../python/new-python-time-limit-saves-cut-tasks.md).

**Was left open.** A program that is signalled alone, or longer before its node than that wait, and that then exits with 0. No fix is possible. Whatever the wait, a signal can come later, and the job must end.
Until then, the attempt is the same in its status and its output as one of a program that has done all its work. Even a tracer would not know better: a program may well finish its work in spite of a signal.

**Test.** `streaming::a_task_does_not_count_if_a_program_is_interrupted_and_takes_that_calmly` and `a_command_that_ends_calmly_does_not_count_if_its_node_gets_the_signal_too`. They came with the watcher, below.

**Cost.** Each command takes 5% longer: at least 10 ms, and at most 0.2 s. Three system calls for each of its waits. A command's own trap for `INT` does not run while it waits for a program.

**Closed** by [watching the commands' processes](../../watching-jobs.md). A tracer sees each signal and its sender before the program does.
