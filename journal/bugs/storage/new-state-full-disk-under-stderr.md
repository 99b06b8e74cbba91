# A full disk under stderr failed the job

**Showed.** With Slurm's log in a home over its quota, `logstep index` panicked, and so did `call` as it warned of ALT contigs. A Python job failed without an output.

**Found by.** A tester of operations.

**Cause.** `eprintln!` panics if it cannot write, and Python's `print` raises.

**Fix.** Those messages go through `print_line`, or `say` in Python, which drop what cannot be written. `verify` keeps its verdict too.

**Test.** `reference::a_full_disk_under_the_messages_fails_nothing`.

**Cost.** None.
