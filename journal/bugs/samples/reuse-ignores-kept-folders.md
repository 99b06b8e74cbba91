# A sample that was left out of one run comes back with superseded evidence

**Showed.** A release had corrected a sample, whose FASTQ was archived. One `--overwrite` lacked its row, and the next had it again. That took the old batch's evidence, and exited 0. The right evidence lay in `OUT.replaced-*`, which the usual warning named.

**Found by.** An independent test of the fixes, at 6bf1aa77.

**Cause.** Kept folders were not weighed. So an old output also beat a correction that an unfinished run had saved, and a sample that was put back was called from what a purge had left.

**Fix.** The planner holds each sample's choice against them, by the rules of that choice (`campaign/kept`). If one has more of it, or is its rival, the job refuses, and names the `--reuse` that takes it.
One that cannot be read bars only evidence whose reads are gone. The check is made again once a launch has kept the work that it discards, which covers a lost listing.

After a correction the kept folder is the wrong one. So an output that has the sample's rows speaks for the folders from before it: it has passed this check against them.

**Tried first.** On paper, making them inputs, like `--reuse`. Users are told to remove them, and a launch makes one after it has planned. Either would change the plan under a running job.

**Test.** `kept_folders.rs` among the process tests, and `check/chores.py`.

**Cost.** Each planning host reads the kept folders' manifests. It lists a sample's files only if such a folder has other evidence of it, and the output does not speak for that.
