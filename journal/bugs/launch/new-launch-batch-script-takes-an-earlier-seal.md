# `campaign.sbatch` exited 0 with the earlier command's output

**Showed.** A job was sealed but unpublished, and an input then changed. The next batch job, with `--overwrite`, was stopped as it planned. It exited 0, and was not requeued.

**Found by.** A tester of the fixes, on a lead from a tester of the operator's chores.

**Cause.** `--overwrite` first publishes an earlier seal. The state went from `stopped` to `complete`, which the script took for its own ending.

**Fix.** An ending counts only in a new epoch.

**Test.** `examples::nor_an_earlier_output_that_its_command_has_only_published`.

**Cost.** A launch that only publishes, and loses a host, is requeued once more.
