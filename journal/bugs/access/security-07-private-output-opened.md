# An output that its owner has closed becomes readable by all

**Showed.** An output folder of mode 0700 was 0755 after the job, or after `--overwrite`. Checkpoints of private inputs could be
read in `--state`.

**Found by.** The review of security, at bc4a6a6.

**Cause.** The staging folder replaced the output with its own mode, and the state folder followed the umask.

**Fix.** Just before its rename, the staging folder takes the mode, group and ACLs of the folder that it replaces. If that is
another account's, it only narrows its mode. The state folder is 0700.

**Test.** `state_folder::an_output_keeps_the_mode_of_the_folder_that_it_replaces`, and the same for the group and the ACL.

**Cost.** A few requests, once. Only the folder itself takes them over, and not the files in it.
