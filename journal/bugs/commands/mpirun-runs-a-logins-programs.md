# Under `mpirun`, `--each` ran another program than the user's

**Found by** an independent test.

**Showed.** The user loaded a module and ran the guide's `mpirun`. The other hosts outvoted the user's own, and all results came from the system's bcftools, with status 0.

**Cause.** Open MPI starts other hosts by a login, and passes on no `$PATH`. The programs are a setting that a majority decides.

**Fix.** `mpirun`'s own host posts its variables in the state folder, privately. The others take them before they look at the job, so the vote and a resume's checks see the same. The post is deleted once all have read it.
If that host has no task, the first one posts. The plan could not carry them, since the vote comes before it.

**Test.** `mpirun::every_host_runs_commands_with_the_variables_of_mpiruns_own`.

**Cost.** Each host makes two empty files, and one host lists them. Only jobs of commands under Open MPI pay that.
