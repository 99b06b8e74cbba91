# On GlusterFS, a file that had just been given its name was taken for a damaged one

**Showed.** One host of two exited as it started: the folder "is not a job's state folder, and holds" the secret. A record of the log, or one of a Python script's, could likewise pass for damaged.

**Found by.** `rig/file-systems/gluster.sh`, in one run of six on a crowded machine.

**Cause.** To link a file, GlusterFS first makes an empty stub with the mode `---------T` on another brick. A client that looks just then shows the stub for a second.
Two clients that only raced to link one name saw it once in 3,049 rounds. That gives exactly this error, but the failure itself has not been seen again.

**Fix.** An open file that is such a stub counts as not found, which every reader allows for, since caches hide new names too. Python waits until the stub is gone.

**Test.** Those named `the_stub_that_glusterfs_shows_...`, in `host/secret.rs`, `log/tests.rs` and `test_safety.py`.

**Cost.** None. Only root can open a stub: what another account meets has not been tried.
