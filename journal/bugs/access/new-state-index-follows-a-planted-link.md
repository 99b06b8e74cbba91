# Another account could have `logstep index` overwrite the owner's files

**Showed.** Under umask 002, a member of the group put a link into the folder in which the index was being built.

**Found by.** A tester, from another account.

**Cause.** That folder followed the umask, and its files have known names.

**Fix.** It is made with mode 0700. The index's files still follow the umask.

**Test.** `nobody_else_can_reach_the_folder_in_which_an_index_is_built` in `crates/jobs/genomics/src/index/tests.rs`.

**Cost.** None.
