# A sealed output was deleted once its state folder was lost

**Showed.** The state lay on another file system, and was purged between the seal and the rename. The next launch deleted the sealed folder, with every sample's only CRAM, with status 0. 0.2.0 does the same.

**Found by.** An independent test of the operator's tools.

**Cause.** A launch that inherits a hidden folder looked only for the names that files are written under. The last check removes those.

**Fix.** It also keeps each unpublished output that has its list, by links, as a folder that `--reuse` takes. A seal leaves a [milestone](../samples/restore-of-older-state-deletes-crams.md) too, so the same holds after a restore.

**Test.** `hidden_folder::a_sealed_output_outlives_the_loss_of_its_seal`.

**Cost.** None.
