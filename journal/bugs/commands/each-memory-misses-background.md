# `--each-memory` missed what outlived the shell

**Found by** an independent test.

**Showed.** A stage in `tee >(...)` held 150 MiB under a limit of 100, with status 0.

**Cause.** Only the shell's descendants were weighed, and only while it ran.

**Fix.** All the processes that the watcher knows are weighed, until the last has ended. So are the files in a `$TMPDIR` that lies in memory.

**Tests.** `each::so_is_what_outlives_its_shell`, and the next.

**Cost.** Such a `$TMPDIR` is listed four times a second.
