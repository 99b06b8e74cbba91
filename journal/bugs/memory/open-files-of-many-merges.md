# Many threads' merges could open more files than `ulimit -n` allows

**Showed.** Only in the code: each of 64 merges could open 128 runs, under a limit of 1,024.

**Found by.** A review.

**Cause.** A merge's share of the descriptors had a floor of 128, and the slices of one merge each opened all its runs.

**Fix.** A merge gets at most twice its share (`protocol/budget`), and has only as many slices as that allows (`store/run/slices`).

**Test.** `a_merge_reads_as_many_runs_as_memory_and_descriptors_allow`. None covers the slices, which takes gigabytes of spills.

**Cost.** Under a low hard limit, large spills are merged in more passes, or by fewer threads.
