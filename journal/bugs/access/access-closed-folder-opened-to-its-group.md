# A closed output folder was opened to its whole group

**Showed.** A steward made an empty folder of mode 700, with an ACL for the analyst alone. After the analyst's job, any member of the group read the VCF. Files and subfolders that the user had closed were also open again after `--overwrite`.

**Found by.** An independent test.

**Cause.** If the owners differed, the ACL was dropped and the mode kept. With an ACL, the mode's group bits are the mask, and not the group's rights. Only the top folder was looked at.

**Fix.** [One rule](../../access.md) for every file and folder that is published.

**Test.** `outputs_and_deliveries_are_as_open_as_files_made_by_hand_and_stay_closed_when_replaced`, in `crates/cli/tests/processes/access.rs`.

**Cost.** See that page.
