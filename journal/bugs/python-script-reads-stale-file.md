# On GlusterFS, a script read a stale copy of what other hosts' tasks had written

**Showed.** With no fault, it found 10 of 30 rows just after the step, and published that.

**Found by.** An independent test of the clients.

**Cause.** The client caches sizes and content for a second or two. Only NFS's folders were checked with the server after a step.

**Fix.** On NFS, each file is now checked too. Nothing gets past the caches in a FUSE client's own process, so scripts on several hosts wait those out after a step that has changed files on such a mount.
That alone was not enough: the kernel kept for good the pages of a file that its own host had written too. Those are now dropped.

**Test.** None in CI, since it takes several clients of GlusterFS. The bug and its fix were shown with three, in namespaces.

**Cost.** 3 s for each such step. A mount that is set to cache for longer can still show an old file.
