# A gVCF that was made again did not replace the delivered one

**Showed.** The changelog's remedy for 0.2.0's wrong `REF` mended the output's gVCF. The delivered one stayed wrong, under `--overwrite` and with status 0.

**Found by.** An independent test of the operator's tools.

**Cause.** A delivered folder stood if its settings and reads were the same. Nothing looked at what had been written from them.

**Fix.** Under `--overwrite`, a folder of an earlier caller version is replaced if its gVCF has another checksum than the new one (`campaign/delivery.rs`). Without that option, a delivery stays final.

**Test.** `upgrades::from_0_2_0::a_gvcf_that_is_made_again_replaces_the_delivered_one_under_overwrite`.

**Cost.** None.
