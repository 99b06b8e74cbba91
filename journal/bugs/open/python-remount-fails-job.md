# A Python job fails if its working folder's file system is mounted again

**Showed.** A FUSE client died, and was mounted again 3 s later. Tasks that used relative paths got `ENOTCONN` until the job failed. A `stream` job went on. No answer is wrong.

**Found by.** An independent test of the fixes.

**Cause.** Workers are forks of the script, and inherit its dead working folder.

**Open.** No fix has been tried. A new worker could enter the folder again by its name, but the script and its watcher also hold the old mount. Run the script again.

**Test.** The last of `python/tests/test_around_steps.py`, which is expected to fail. It detaches a bind mount, and mounts it again.

**Cost.** None.
