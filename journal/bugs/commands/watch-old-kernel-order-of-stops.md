# Before Linux 4.8, tasks listed different names in `/tmp`

**Found by** an independent test, with a library that gives the stops in that order.

**Showed.** One task found `a.fq`, and the next `a.fq b.fq`, with status 0.

**Cause.** Such a kernel stops at a call's start after the filter's stop. The watcher took that for the call's end, and undid its substitute.

**Fix.** A stop at which the result is still `ENOSYS` is a start, and the watcher steps again.

**Test.** `used_files::an_old_kernels_order_of_stops_gives_the_same_listing`. No old kernel was run.

**Cost.** None.
