# The harness held up its own tests for seconds

**Showed.** On a crowded machine, 185 of 2,934 shell commands in the process tests took over 1.5 s to start, and the longest 8 s.
Tests that must act within a moment then missed it.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** Given a bare program name and a `PATH` of the child's own, Rust starts it by `fork` and not by `posix_spawn`. That copies
the page tables of all running tests, and stops their threads meanwhile.

**Fix.** The harness names its programs by path.

**Test.** `Job::command` asserts it, so every process test fails without the fix.

**Cost.** None.
