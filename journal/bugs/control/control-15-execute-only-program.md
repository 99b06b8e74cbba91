# A program that its user could not read hung, and ignored SIGTERM

**Showed.** Installed with mode 0711, a job of 100 lines said "epoch 1" and no more.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** The kernel hides such a process's `/proc/PID/fd`, where the shared files are. The nodes took that for a dead
host, and fell silent without exiting.

**Fix.** A node looks at its start, and the host refuses with the remedy. A node that loses sight of them later exits,
so it is replaced or the host says why not.

**Test.** `bad_input::a_program_that_its_user_cannot_read_is_refused_with_the_remedy`.

**Cost.** None.
