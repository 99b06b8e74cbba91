# `stream` could not wait for bash if its parent ignored `SIGCHLD`

**Showed.** A rerun, `--serial` and `--dry-run` failed with "No child processes".

**Found by.** A tester of the promises.

**Cause.** That setting is inherited, and has the kernel discard the status of each child. Only a host's event loop happened to replace it.

**Fix.** The program begins by restoring the default.

**Test.** `streaming::a_parent_that_ignores_its_childrens_exits_fails_nothing`.

**Cost.** None.
