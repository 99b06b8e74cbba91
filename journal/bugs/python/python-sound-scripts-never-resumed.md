# The guard on a script's files refused three everyday scripts

**Showed.** Unedited, these could not resume, though they could in 0.2.0:

1. It removed its table if that was there, and then appended to it.
2. It called `Path.resolve` on what tasks were to make.
3. It searched for `*.bam`, and a later step wrote a `.bai` beside each.

**Found by.** An independent test of the clients.

**Cause.** The first launch had nothing to remove, so it seemed to need the table absent. `resolve` ends with a `stat`. And the watcher saw a listing, but not its pattern.

**Fix.**

1. If the script has looked for a file before it first appended, a resume is stopped only at that append, and only if the file is still there. That also holds once its steps have been done again.
2. A `stat` that follows an `lstat` of an absent path counts unless the script says that it was in `resolve`.
3. The script tells the watcher how the pattern of `glob` or `pathlib` ends. Other names count only if they are folders. To go by the extensions that were there would have let `len(os.listdir())` differ.

**Test.** `test_a_script_may_remove_its_table_if_that_is_there_and_then_append` and the two tests after it, in `python/tests/test_script_files.py`.

**Cost.** One more request to the watcher for each folder that is searched. A shell's pattern still counts as a whole listing.
