# On GlusterFS, a script read a stale copy of what other hosts' tasks had written

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). A task's files now get new names in its step's output, of which no client can have an old version. The wait for caches is deleted. The scenario on GlusterFS has not been run again. The rest of this page is about d638dbd3.

**Showed.** With no fault, it found 10 of 30 rows just after the step, and published that.

**Found by.** An independent test of the clients.

**Cause.** The client caches sizes and content for a second or two. Only NFS's folders were checked with the server after a step.

**Fix.** On NFS, each file is now checked too. Nothing gets past the caches in a FUSE client's own process, so scripts on several hosts wait those out after a step that has changed files on such a mount.
That alone was not enough: the kernel kept for good the pages of a file that its own host had written too. Those are now dropped.

**Was open.** The wait is fixed, so a mount that is set to cache for longer can still show an old version. On GlusterFS with `--attribute-timeout=600 --entry-timeout=600`, a script got the old size of a file that another host's task had rewritten, though the new content. MooseFS showed neither, with its attribute and entry caches at 600 s. No fix was tried.

**Test.** `SCENARIO=long-cache rig/file-systems/gluster.sh WORK_DIR LOGSTEP` is expected to fail, and passes with `MOUNT_OPTIONS=`. It needs root and a GlusterFS server of its own, and `make test` does not run it. Nor has the fix a test there. The bug and its fix were shown with three clients, in namespaces.

**Cost.** 3 s for each such step.
