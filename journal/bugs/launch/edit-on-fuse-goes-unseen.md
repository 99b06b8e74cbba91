# On FUSE, an edit that kept a file's size and date was never seen

**Showed.** A lane was overwritten with another person's reads. A rerun, `--reuse` and `--overwrite` gave the old genotypes, with status 0.

**Found by.** An independent test, at 460e999b.

**Cause.** There were two. A change time that cannot be believed is stored as 0, and the rule for 0.1.0's stamps filled that in from the new stamp. And a file in doubt was read through the client's cache, which may keep its old bytes after another machine's edit.

**Fix.** Only a stamp without an inode is completed. On FUSE and NFS, a file in doubt is dropped from the cache before it is read. The reference, too, is read if its stamp cannot show an edit.

**Test.** `a_stamp_without_a_change_time_vouches_for_no_later_one` in `logstep-api`, and `gateways::a_clients_cache_does_not_hide_another_machines_edit`.

**Cost.** On those mounts a file in doubt comes from the server. On one that keeps no change times, each plan reads the reference.
