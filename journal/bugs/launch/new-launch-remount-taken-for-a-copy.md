# A lone survivor was refused, where clients make up their own inode numbers

**Showed.** One host of three resumed a job through a mount that numbers folders afresh, as FUSE, CIFS and overlays may. It exited 1,
and called the state folder a copy.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with the fix for [a copy of the state folder](new-launch-on-a-copy-of-the-state.md), which went by the folder's inode number alone.

**Fix.** A launch also records when the inode of the secret last changed. The server keeps that time, and no copy can set it. A folder
is a copy only if both differ, so neither a new mount nor a `chmod` makes one.

**Test.** `a_lone_host_whose_mount_has_other_inode_numbers_does_not_take_the_folder_for_a_copy` in `crates/cli/tests/processes/views.rs`.

**Cost.** One look-up and one number for each launch. A copy goes unnoticed on a client that gives a file's date for that time.
