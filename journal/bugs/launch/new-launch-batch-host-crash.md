# `campaign.sbatch` was not requeued if its own host crashed

**Showed.** The other hosts finished their work, and then idled to the time limit. Nothing was left to requeue the job.

**Found by.** A tester of the clients, under Slurm 22.05.

**Cause.** `--no-kill` covers the batch host too.

**Fix.** A small step on two other hosts asks Slurm whether that host is down, and requeues the job if so.

**Test.** `launchers::so_it_does_the_host_that_runs_its_script`.

**Cost.** Two calls of `sinfo` every ten seconds. It takes `srun --overlap`, of Slurm 20.11.
