# A new output had the group and ACL of the folder around `--state`

**Showed.** With the state folder in a lab's scratch folder, the lab could read the output even under umask 077, and the study's own group could not.

**Found by.** A tester, from another account.

**Cause.** On one file system the output is made in the state folder, and a rename keeps what its files have inherited there.

**Fix.** The folder in which it is made takes the default ACL, and the setgid group, of the folder in which it will lie.
A tester broke the first fix: for a user outside that group, the ACL gave its rights to their own. That entry is now cleared, with a warning. And the ACL let colleagues write there if the state folder was open for reading, so that folder is then closed.

**Test.** `state_folder::a_new_output_has_the_group_and_acl_of_its_own_folder_wherever_the_state_lies`, and the two after it.

**Cost.** A few calls in a launch whose state folder is not beside its output. NFSv4's own ACLs are not copied.
