# `--cram` took about 7 MiB a thread outside `--memory`

**Showed.** A node with 64 MiB and 8 threads reached 123 MiB, where 112 are promised. One with 128 MiB and 32 threads reached 253. 0.1.0 reached 135 in the first case.

**Found by** an independent trial.

**Cause.** Each reducer holds a backlog of 20,000 reads and the columns of a container, and the engine counts neither.

**Fix.** Their sizes decide the file's bytes, so they cannot follow the memory. A small node runs fewer such reducers at once instead, and the first case peaked at 92 MiB in one run.

**A second cause.** After that fix a node of 32 MiB and 8 threads still reached 121 MiB, where 80 are promised. heaptrack showed 16 writers at the peak, where two reducers ran.
A reducer hands the batches of a deep region to idle threads, and it kept each helper's buffers until its call ended. The first fix had made six threads idle, so it moved the memory more than it saved any.

**Its fix.** A helper's buffers go when its place does, and threads help only as far as the node's scratch space has 8 MiB for each. The peaks of the three cases are now 60, 86 and 165 MiB, against 80, 112 and 176.

**Test.** `memory::a_cram_of_one_deep_region_with_which_every_idle_thread_would_help`. It has one key, so its peak does not depend on how reducers overlap.
