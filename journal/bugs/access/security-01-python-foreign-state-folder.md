# A script unpickled steps that another account had left, and opened up a private output

**Showed.** A planted `out.state/step-1` was reused, and its code ran as the owner. A replaced output lost its mode and
group. These are the Python sides of `security` 1, 2 and 7.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Nothing looked at the state folder's owner or mode, and the output was a copy of the step's folder.

**Fix.** The state folder is made 0700. Before anything in it is read, it is refused if it is a link, another's,
writable by others, or neither empty nor a script's. Where owners are mapped, that of a new file counts. The output is
put together inside a private folder, and takes the mode, group and ACL of the one that it replaces, or else follows the
umask. Errors of storage end the script with their cause instead of passing for absence, and so does a state folder that
has been swapped.

**Test.** `test_no_step_is_taken_from_a_state_folder_that_is_not_the_users_own`,
`test_saved_work_is_private_and_an_output_keeps_the_access_of_the_folder_before_it`,
`test_an_error_of_storage_is_not_taken_for_a_missing_input` and others in `python/tests/test_safety.py`.

**Cost.** Colleagues cannot read a script's state folder. Those of earlier versions are refused.
