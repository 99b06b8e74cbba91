# A sync that fails with EROFS counts as a success

**Showed.** On ext4 with `errors=remount-ro`, a phase was announced and its record was gone at the next mount. The same after the
last rename gave status 0 and no output.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** `sync` ignored that error for everyone, for the sake of readers on read-only mounts.

**Fix.** It is an error. Only a log that is opened with `Purpose::Report`, as by `status`, reads on.

**Test.** `publishing::a_sync_that_finds_the_file_system_read_only_is_no_success`.

**Cost.** The rerun of a finished job fails on a file system that has aborted.
