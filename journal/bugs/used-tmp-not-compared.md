# An edit of a table in /tmp mixed two versions

**Showed.** The mapper read a table in `/tmp`. After an edit, the resume exited 0 with lines of both versions. 0.1.0 refused that.

**Found by.** A review.

**Cause.** All of `/tmp`, `/var` and `/usr` counted as the host's own.

**Fix.** What tasks read in `/tmp`, `$TMPDIR`, `/dev/shm`, `/var` and `/usr/local` is compared by content, unless they have made it. It may be gone at a resume, as after a requeue, until a task misses it. Credentials are left out.

**Open.** There, a listing, a flag that is only tested, and a file that only its maker has read are not compared, so a change of one still mixes. Those need tasks' own changes to be written down, which for `/tmp` is a write to shared storage for every temporary file.
Without that, comparing them would refuse any job with a lock or a per-host cache there. That was not built.

**Test.** `two_versions::a_table_in_tmp_is_compared` and the next. Expected to fail: `known_issues::commands::a_listing_of_a_folder_in_tmp_is_compared`.

**Cost.** Each node sums such a file once, up to 16 GiB, since copies have their own dates. Copies that differ only in a header, as gzip's do, need `--host-path`.
