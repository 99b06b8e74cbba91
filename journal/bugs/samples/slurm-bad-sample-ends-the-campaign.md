# One bad sample ended a campaign at its first time limit

**Showed.** Under `--keep-going`, `campaign.sbatch` exited 1 after SIGUSR1, with no requeue. It also lost its `PATH` under `sbatch --export=NONE`, and exited 75 if `scontrol requeue` failed.

**Found by.** An independent test.

**Cause.** It looked for `"state":"failed"` anywhere in the status, where each sample has a state too. `srun` inherits `--export`.

**Fix.** It matches the job's own state, gives `srun --export=ALL`, and fails with advice if it cannot requeue.

**Test.** `the_batch_script_requeues_a_stopped_campaign_that_has_a_bad_sample`, `the_batch_script_fails_if_it_cannot_requeue` and `the_batch_script_passes_on_its_path_under_export_none`.

**Cost.** None.
