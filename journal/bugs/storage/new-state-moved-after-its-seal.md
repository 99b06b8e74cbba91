# A state folder that was moved between the seal and the rename had the mounts blamed

**Showed.** Every launch, and `status`, said that the old path was not on the shared storage.

**Found by.** A tester of operations.

**Cause.** The seal names its folder by the old path, and a missing folder above that was taken for a missing mount.

**Fix.** The error says to move it back, as it was meant to.

**Test.** `state_folder::one_that_is_moved_between_the_seal_and_the_rename_publishes_from_there`. The folder no longer has to be moved back.

**Cost.** None.
