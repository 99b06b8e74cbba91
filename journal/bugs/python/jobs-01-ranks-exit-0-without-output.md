# Tasks that each had a job of their own exited with 0, and no output

**Showed.** Under `mpirun -n 3` with an input and an output for each rank, all three exited with 0, and only the first
had an output.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** A host's first task runs the job, and the others exit with its status. Nothing compared what they had been
told to do.

**Fix.** Each task sends the first a digest of its arguments, its working folder, its output and its state. If one
differs, all are refused, with the way to run a job in each. Options such as `--threads`, and those that name a Python
script's own sockets and files, are left out. Between hosts, the launch's settings do the same work.

**Test.** `launchers::tasks_that_were_given_different_jobs_are_all_refused`.

**Cost.** Sixteen bytes from each task. Tasks of one host that differ only in their working folders are refused too.
