# A wrong mount on the leader failed `--overwrite` on every host

**Showed.** A copy of the output's parent was mounted over it on the leader's host. At the very end all hosts exited 1 with "Invalid cross-device link".

**Found by.** The check of the promises (P33).

**Cause.** The copy passed for the old output. Its rename into the grave crossed mounts, and only the other rename, of the new output, took that for a wrong mount.

**Fix.** Both go through one function, so the leader's host resigns and another publishes.

**Test.** `mounts::a_leader_with_a_copy_of_the_old_output_leaves_its_replacement_to_the_others`.

**Cost.** None.
