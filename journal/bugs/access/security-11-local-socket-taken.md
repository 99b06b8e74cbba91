# Another account could keep a host's tasks from meeting

**Showed.** It bound the abstract socket at which the tasks meet, and the job was refused.

**Found by.** The review of security, at bc4a6a6.

**Cause.** The name followed from the user and the job's step, so anyone could take it first.

**Fix.** The name ends in a random number. The other tasks find it in the kernel's list of sockets, connect without
blocking, and pass over any socket of another user's.

**Test.** `launchers::another_user_who_takes_the_socket_of_a_host_s_tasks_keeps_nobody_out`.

**Cost.** A waiting task reads `/proc/self/net/unix` at each look.
