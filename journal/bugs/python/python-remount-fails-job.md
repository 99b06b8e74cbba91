# A Python job fails if its working folder's file system is mounted again

**Showed.** A FUSE client died, and was mounted again 3 s later. Tasks that used relative paths got `ENOTCONN` until the job failed. A `stream` job went on. No answer is wrong.

**Found by.** An independent test of the fixes.

**Cause.** Workers are forks of the script, and inherit its dead working folder.

**Fix.** A new worker whose working folder has been detached enters it again by its name, and so does the script as the step ends. The watcher then opens the state folder again, if the mount that it holds is dead.
A script that loses its mount in its own code fails as plain Python does, since nothing says where it has gone by then.

**Test.** The last of `python/tests/test_around_steps.py`. It detaches a bind mount, and mounts it again.

**Cost.** None.
