# Two of a user's MPICH launches on one host failed each other

**Showed.** A second `mpiexec -n 4 logstep ...` waited 30 s and exited 1, or was refused for its "different commands".

**Found by** an independent test.

**Cause.** MPICH names no launch, so the tasks of both met at one socket.

**Fix.** Where a launch has no name, the socket's name has the id of the launcher's process on that host.

**Test.** `mpirun::two_launches_of_mpich_on_one_host_leave_each_other_alone`.

**Cost.** None.
