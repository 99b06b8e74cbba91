# A sample with a missing file held back everybody under `--keep-going`

**Showed.** One missing mate, dead link or empty pattern failed the launch, and no sound sample was delivered.

**Found by.** An independent test of the operator's tools.

**Cause.** The option covered tasks and groups, but not the listing that comes before them.

**Fix.** In a job that delivers, a batch that cannot be listed is tried again source by source, and one that still fails is set aside (`coordinator/planner.rs`). It stays unlisted, so its
group is neither finished nor delivered, and there is no output. The progress line gives the cause at once, and the launch fails with it in the end. Without deliveries, the early refusal stays, as it does where planning meets such a source before it discards anything.
So it does once 20 more sources have failed than have been listed, as when no host has the mount.

**Test.** `bad_samples::samples_whose_files_cannot_be_listed_hold_back_nobody`.

**Cost.** Each epoch lists such a source again. Up to 255 others of its batch are listed twice.
