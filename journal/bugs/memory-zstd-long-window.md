# `zstd --long` inputs overflow a node

**Showed.** With `--memory 64MiB` and four threads, a node held 412 to 547 MiB, and its host up to 842.

**Found by.** An independent test.

**Cause.** The decoder takes windows of up to 128 MiB outside the budget, on each thread, and in the host's survey of the inputs too.

**Open.** Not yet tried. The survey should read each frame's window from its header, and have it charged to the budget, or refuse with the `--memory` that it needs.

**Test.** `known_issues::memory::the_window_of_a_long_zstd_frame` is expected to fail.
