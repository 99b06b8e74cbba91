# `zstd --long` inputs overflow a node

**Showed.** With `--memory 64MiB` and four threads, a node held 412 to 547 MiB, and its host up to 842.

**Found by.** An independent test.

**Cause.** The decoder took windows of up to 128 MiB outside the budget, on each thread, and in the host's survey of the inputs too. That goes for `call`'s lanes as well.

**Fix.** A decoder reads each frame's window from its header (`compressed/frame.rs`). One of over a quarter of the task's scratch space is borrowed from the node (`api/context/loans.rs`), which lends a quarter of its
`--memory`, and at least 16 MiB. The pool gives up that room as it does for large pairs. Tasks wait their turn, and a frame is refused, with the `--memory` that it needs, only once its text has filled all that the node lends. The survey goes by the same rule.

A window cannot be spilled, since any match may point anywhere in it. gzip's is 32 KiB. xz and bzip2 files are decoded only by users' commands, and a CRAM's blocks already draw on an allowance.

**Test.** `memory::threads_take_turns_with_long_zstd_windows`, and the two after it.

**Cost.** `zstd --long` takes `--memory 512MiB`, or 1 GiB for a lane of two files, for each thread that is to read at once. With less, tasks wait, and may decode a frame from its start again: 1,320 small ones took 48 s on a busy machine. `call` refuses only once a task meets the frame.
