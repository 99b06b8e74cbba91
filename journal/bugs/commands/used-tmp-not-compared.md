# An edit of a table in /tmp mixed two versions

**Showed.** The mapper read a table in `/tmp`. After an edit, the resume exited 0 with lines of both versions. 0.1.0 refused that.

**Found by.** A review.

**Cause.** All of `/tmp`, `/var` and `/usr` counted as the host's own.

**Fix.** What tasks read in `/tmp`, `$TMPDIR`, `/dev/shm`, `/var` and `/usr/local` is compared by content, unless they have made it. It may be gone at a resume, as after a requeue, until a task misses it. Credentials are left out.

Attempts must also agree on whether a path there exists, and on the names in a subfolder. An attempt writes down what it leaves behind there as it ends, which excuses locks and per-host caches. Its temporary files are gone by then, and cost shared storage nothing.
The names in `/tmp` or `$TMPDIR` itself are other programs', and are not compared. Nor are those in a folder in which the attempt keeps files of its own.

**Test.** `two_versions::a_table_in_tmp_is_compared` and the next three.

**Cost.** Each node sums such a file once, up to 16 GiB, since copies have their own dates. Copies that differ only in a header, as gzip's do, need `--host-path`, and so does a flag there by which a user steers tasks.
