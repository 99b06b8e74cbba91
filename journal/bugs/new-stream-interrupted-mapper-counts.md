# A mapper that a scheduler's SIGINT had cut short was saved

**Showed.** SIGINT went to every process, as from `scancel --signal=INT`. The mapper caught it and exited with 0. The resume gave 1,095 lines of 1,200, with status 0.

**Found by.** A tester of the clients.

**Cause.** Bash dies of the other signals, but outlives a SIGINT that the program it waits for has caught.

**Fix.** While it waits, `reaper.c` has it die of that too, so the attempt fails.

**Open.** A program that is signalled alone, or so long before its shell that this has ended, and that then exits with 0. Its status says that it has succeeded, and only its tracer could see the signal.

**Test.** `streaming::a_task_does_not_count_if_its_shell_is_interrupted_and_a_program_takes_that_calmly`. Expected to fail: `known_issues::stream::a_task_does_not_count_if_only_its_program_is_interrupted`.

**Cost.** Three system calls for each wait. A command's own trap for `INT` does not run while it waits for a program.
