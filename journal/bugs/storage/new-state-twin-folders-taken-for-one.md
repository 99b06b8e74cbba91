# Folders are known across mounts by inode and change time alone

**Showed.** After `mkdir /scratch/me /project/me`, `--state /scratch/me/run1 --output /project/me/run1` was refused as nested. And while their parent changed thousands of times a second,
an output in a bind mount of the state folder passed the check in 10 runs of 60, and was deleted.

**Found by.** A tester of the fix that refuses such nesting. Before it, that output was always deleted.

**Cause.** The roots of two file systems may have the same inode, and one `mkdir` gives both the same time. And one folder's time may change between two looks.

**Fix.** The planner makes a new name in the state folder, and looks for it in each folder above the output. No inode is compared. A state folder in another mount
of the output needs no such check, since it makes the output a folder that is not empty.

**Test.** `publishing::an_output_in_another_mount_of_the_state_folder_is_refused`, and `places::the_same_paths_on_two_file_systems_are_not_taken_for_nested`.

**Cost.** A folder is made and removed by each host that plans, and there is one look for each folder above the output. `--dry-run` makes nothing, so it sees only links.
