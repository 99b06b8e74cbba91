# No output can be replaced on a mount that forbids `chmod` or ACLs

**Showed.** On `bindfs --chmod-deny` or `--xattr-ro`, `--overwrite` did all its work and then failed, as did every rerun.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The new output was given the old one's mode and ACLs even if it had them already.

**Fix.** Only what differs is changed. If that is refused, the job still fails, since the output might be more open than its owner left it.

**Test.** `state_folder::permissions_that_are_the_same_already_need_not_be_changed`.

**Cost.** None.
