# With `--deliver`, a link failed for a file that opened, and ended the job

**Showed.** Twice on FUSE mounts with a cache, all hosts failed with "cannot create ....evidence: No such file or directory". A rerun finished.

**Found by.** An independent test.

**Cause.** Not proved. Linux refuses to link a file whose cached count of names is zero, and a client lowers that count by itself as it deletes a name that another client has made. The link was tried twice, at once.

**Fix.** The node asks the server for the part's attributes, and tries again for a few seconds while the part is there.

**Test.** `outside_faults::a_part_is_linked_though_a_cache_says_for_a_moment_that_it_has_no_name`, which injects the error.

**Cost.** None.
