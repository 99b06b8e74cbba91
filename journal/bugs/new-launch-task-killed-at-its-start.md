# A task that is killed as it starts keeps its host's other tasks waiting

**Showed.** Under `srun` with two tasks a host, one was killed before it had met the other. That waited for 300 s, long after the other hosts had finished the job, and exited 1.

**Found by.** A tester of the promises, under Slurm.

**Cause.** A host's tasks meet before anything else, to pool their cores and compare their commands (`launcher/local_ranks`).

**Open.** No fix has been built. If the first went on after `--start-wait`, a task that is only slow would find nobody, or in a Python script would meet the next step, and fail a sound launch.
One task a host, as in `campaign.sbatch`, avoids it.

**Test.** Expected to fail: `known_issues::launching::a_host_starts_without_one_of_its_tasks_that_never_comes`.

**Cost.** None.
