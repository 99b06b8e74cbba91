# The thread that starts commands lost signals, and had its children killed

**Showed.** A request to stop that the kernel gave to that thread was not heeded. With the thread held up after each start, a node that had asked to die with its parent was killed nine times, and its host gave up.
A Python step's nodes all ask that. And where `$BASH_ENV` made `TMOUT` read-only under `set -e`, every command failed.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** All came with [the starter](../storage/large-outputs-05-locked-file-holds-up-commands.md). A signal's handler wakes the event loop through a socket, which the thread's table of descriptors lacked.
For the kernel, a child's parent is the thread that started it, and that one ended at once. And bash's wait for its first line assigned to `TMOUT`.

**Fix.** The socket is made before the table is copied. The thread that has started a child stays until that exits. The wait has a limit of its own, which overrides `TMOUT`.

**Test.** `starting.rs` among the process tests.

**Cost.** A sleeping thread for each node and each running command.
