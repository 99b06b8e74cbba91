# `campaign.sbatch` fails if one host has, though the others finish

**Showed.** One host of three had a wrong mount, and exited 1. The others committed the output, but Slurm called the job failed, so nothing that waited with `afterok` began.

**Found by.** A tester of the operator's chores, under Slurm.

**Cause.** `srun` gives the worst status of its tasks, and the script asks `logstep status` only after a stop or a signal. By the code, a status from 76 to 128 on one host also hides the others' 75.

**Fix.** To ask after every status would turn this false failure into a false success: a command that is refused while another's job runs to its end
would [take that ending for its own](../commands/jobs-14-batch-script.md), and so would one whose only sound host says that the inputs have changed.
So each host leaves its exit status in the folder `LOGSTEP_EXITS`, and the script also asks if one of its own hosts has exited 0 or 75. An ending still counts only in a new epoch.

We had meant to record Slurm's job id in the seal. But the host that seals may be of a second allocation, and the first would then fail though all but one of its hosts had succeeded.

**Test.** `examples::the_batch_job_succeeds_if_the_others_finish_without_a_host_that_has_failed` and the one after it.

**Cost.** Under that script, each host opens one more file as it exits.
