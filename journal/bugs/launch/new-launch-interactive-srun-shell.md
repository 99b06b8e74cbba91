# In the shell of `srun -n 2 --pty bash`, a command waited five minutes and failed

**Showed.** It said nothing, and then that it had waited in vain for this host's other tasks.

**Found by.** A tester of the clients, under Slurm.

**Cause.** It had a step's variables, and so took itself for one of the step's tasks. The other tasks' shells had exited at once.

**Fix.** Under `--pty`, a command whose session is led by a shell that reads commands is no task. It runs on this host, as in a batch script.

**Test.** `launchers::a_command_that_is_typed_in_sruns_shell_does_not_wait_for_that_steps_other_tasks`.

**Cost.** None.
