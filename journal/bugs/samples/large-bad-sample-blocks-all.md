# A bad sample of several waves held back all later ones under `--keep-going`

**Showed.** The first of three samples had two copies of a lane, under `--keep-duplicates`. The job exited 1 and delivered nobody, and so did each rerun.

**Found by** an independent test.

**Cause.** The fault shows at the sample's last key, when it is reduced in part. The ledger has one such group for each stage, so no other could begin.

**Fix.** If another group is waiting, the leader commits that the bad one's waves are given up (`Change::Abandoned`). The log has that as a discard with no files, so no format changes. The sample's aligned reads stay saved.
The leader's node remembers bad groups from epoch to epoch, so that their waves are not repeated after each loss of a host.

**Test.** `bad_samples::a_sample_that_is_found_bad_in_the_last_of_several_waves_holds_back_nobody`.

**Cost.** Each launch, and each new leader, reduces the bad sample once more.
