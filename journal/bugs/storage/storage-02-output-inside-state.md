# An output inside the state folder is deleted

**Showed.** `--state . --output scratch/counts` gave status 0 and no output.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** Only the reverse was refused, and only by the paths as they were written.

**Fix.** `ownership::check_are_apart` resolves both paths, and refuses either inside the other before anything is made. A bind mount shows in no path, and still lost such an output.
So it also compares what follows any two folders on the way that have the same inode and change time. That misses a folder that changes between its two looks.

**Test.** `state_folder::the_output_and_the_state_folder_do_not_lie_in_one_another` and `publishing::an_output_in_another_mount_of_the_state_folder_is_refused`.

**Cost.** `--state work --output work/result` is refused. Each host resolves two paths, and looks at each folder on their way.
