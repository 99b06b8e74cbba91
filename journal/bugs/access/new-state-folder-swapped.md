# Work was saved in a folder that another account had put in the job's place

**Showed.** In a project folder without the sticky bit, a member of the group renamed a running job's state folder, and made their own
with a default ACL. The job wrote a part of its output there, which they read, though its owner's umask was 077. After a first fix they still got
what a job wrote in `scratch_dir`, and their links had folders made elsewhere.

**Found by.** A check of the fixes, and then a review of the known issues.

**Cause.** The folder's owner was checked at the start, and files were made by their paths.

**Fix.** A host and its nodes *guard* the folder that has passed the check (`io/linux/guard`). Every call that changes something below it first opens it by name, and fails
if that is another folder. A file is written or emptied only once the open folder is seen to hold it, and new links and names go by way of the open folder.
On a new mount the folder must have its old inode number, or be the user's own. `scratch_dir` is a path through a descriptor, which follows the folder to a new mount.
The hidden folder beside the output may be made again, so each file there is held against its owner instead (`Anchor::check_holds`).

**Tried first.** A check at each place that wrote data. That missed signs of life, notes and jobs' own files, and has been deleted. One open folder for good would lead nowhere
once storage had been mounted afresh. To refuse a parent that others can write in would refuse the usual project folder.

**The last call.** Opens, `mkdir` and single removals went on giving the kernel the plain path, by which tracers and audits know a file. A swap in the instant after the check could divert that one call, to make an empty file or remove a name.
They now go by the open folder too, unless only the owner and root can rename any folder on the way to it. That is judged as the folder is claimed. A file server may hide an ACL, so there they always do.

**Test.** In `state_folder`: `no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_state_folder` and the four after it. Three in `io::linux::guard`, of which two swap the folders without pause.
`state_folder::a_swap_of_the_state_folder_just_after_its_check_diverts_no_call` holds a call between the check and the kernel.

**Cost.** Three to five more system calls for each change in the state folder. They look only at names that the change itself looks up.
The path of `scratch_dir` holds on one machine, so a job must tell other tasks a file's name in it.
In a shared folder, `strace` shows those calls with paths below `/proc/self/fd`.
