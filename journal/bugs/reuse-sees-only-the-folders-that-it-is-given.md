# Better evidence in a folder that the command does not name is overlooked

**Showed.** `--output new --reuse old --reuse batch` took a batch's superseded evidence, though `old.replaced-*` had the correction. And after an output was moved away and some of a sample's lanes were purged, that sample was called from the lanes that were left. Both exit 0, and neither deletes anything.

**Found by.** An independent test of [another fix](reuse-ignores-kept-folders.md), once, and `check/chores.py` (seed 220220), which now allows the second.

**Cause.** Only the folders that are kept beside the job's own output are weighed.

**Open.** No fix has been tried, and there is no test yet. Name such a folder in `--reuse`.
