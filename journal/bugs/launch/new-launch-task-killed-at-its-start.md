# A task that is killed as it starts keeps its host's other tasks waiting

**Showed.** Under `srun` with two tasks a host, one was killed before it had met the other. That waited for 300 s, long after the other hosts had finished the job, and exited 1.

**Found by.** A tester of the promises, under Slurm.

**Cause.** A host's tasks meet before anything else, to pool their cores and compare their commands (`launcher/local_ranks`).

**Fix.** The first task goes on after `--start-wait`, with a warning, and keeps its socket open, so that a late task still gets the status. If the first is the one that is missing, the next takes its place.
One that comes after the end finds the job complete by itself. Each step of a Python script has a socket of its own, so a late script cannot meet the next step.

**What is left.** Only a host's first Python script knows the other hosts, so none takes its place. In a shell script of several different commands, a task that is
later than the whole first command meets the second, and exits 1.

**Test.** `launchers::a_host_starts_without_one_of_its_tasks_that_never_comes` and the one after it.

**Cost.** Under `srun`, a late task's cores are not used.
