# CRAMs that no launch of this build had discarded were deleted

**Showed.** An archived sample's only CRAM went without a word: from a campaign that 0.1.0 had begun, from an `--overwrite` that 0.2.0 had begun, and from the hidden folder of a job whose state was purged.

**Found by.** An independent test of the operator's tools, at c0dd2313.

**Cause.** Files were kept only as a launch discarded them, and only if the log said that the groups had names.

**Fix.** A launch also keeps what it inherits (`lost_inputs::keep_inherited`). Without a state folder, the files [have no names](lost-manifests-cost-the-only-cram.md).

**Test.** `hidden_folder::they_outlive_a_purge_of_the_state_folder` and `upgrades::an_unfinished_campaigns_last_cram_is_kept`. The `--overwrite` of 0.2.0 was tried only with that release's program.

**Cost.** Deleting an unfinished campaign's state on another file system leaves a kept folder to remove.
