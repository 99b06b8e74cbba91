# A sample with a missing file held back everybody under `--keep-going`

**Showed.** One missing mate, dead link or empty pattern failed the launch, and no sound sample was delivered.

**Found by.** An independent test of the operator's tools.

**Cause.** The option covered tasks and groups, but not the listing that comes before them.

**Fix.** In a job that delivers, a batch that cannot be listed is tried again source by source, and one that still fails is set aside (`coordinator/planner.rs`). It stays unlisted, so its
group is neither finished nor delivered, and there is no output. The progress line gives the cause at once, and the launch fails with it in the end. Without deliveries, the early refusal stays, as it does where planning meets such a source whose saved work it would discard.
So it does once 20 more sources have failed than have been listed, as when no host has the mount.

An independent test of that fix found two faults in it. Of two samples that named one file, only the one with the pattern failed, so the other was delivered with its reads. Now both fail.
And a delivered sample's lanes could not be archived, since all names were held to the last launch's while any source lacked a listing. Now only those of such sources are.

Where a finished output would be replaced, planning still refused the launch, since files that are lost for good should not cost the finished job its seal. The log tells the two apart: the job may do without a source that it has never listed
(`planning/survey`). A sample that has only got a new name is followed by its rows, and is refused.
A late sample counts as new once it comes, so the saved samples that were archived meanwhile must then be [pinned](../../pinned-sheets.md).

**Test.** `bad_samples::samples_whose_files_cannot_be_listed_hold_back_nobody` and the next three.

**Cost.** Each epoch lists such a source again. Up to 255 others of its batch are listed twice. Under `--overwrite --keep-going --deliver`, a misspelt new row starts a launch that fails at its end. The old output stays meanwhile.
