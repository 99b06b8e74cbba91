# Before Linux 5.8, work was saved in a private folder of the same file system

**Showed.** With `statx` taken away, one host had a copy of `runs` mounted over the real one. Its phases were announced, and 14 saved
tasks ran again at the resume. The wheel is for RHEL 7, and RHEL 8's kernel is too old as well.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only `statx` was asked for a file's mount. Without an answer, the device stood in, and a bind mount has the same.

**Fix.** `/proc/self/fdinfo` is asked next. It has had the same number since Linux 3.15. The test of whether a rename can work uses it too.

**Test.** `an_old_kernel_tells_two_mounts_of_one_file_system_apart` in `crates/cli/tests/processes/mounts.rs`.

**Cost.** On such a kernel, one small read of `/proc` for each file that is checked.
