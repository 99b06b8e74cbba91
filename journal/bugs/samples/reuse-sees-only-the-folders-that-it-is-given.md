# Better evidence in a folder that the command does not name is overlooked

**Showed.** `--output new --reuse old --reuse batch` took a batch's superseded evidence, though `old.replaced-*` had the correction. And after an output was moved away and some of a sample's lanes were purged, that sample was called from the lanes that were left. Both exit 0, and neither deletes anything.

Three narrower routes did the same. `--reuse DIR` did not weigh `DIR/_replaced`. `--serial` knew of no moved output. And if a moved output had reused a sample, a lost lane went unnoticed once as many new ones had come.

**Found by.** An independent test of [another fix](reuse-ignores-kept-folders.md), once, `check/chores.py` (seed 220220), and a reading of the first fix.

**Cause.** Only the folders that are kept beside the job's own output were weighed. And a moved output's listings counted only if all of a sample's lanes were gone.

**Fix.** The folders beside or in each reused output go through the same check (`campaign/kept`). That output speaks for those from before it, which its log tells, or else their dates. A delivered folder speaks for all that are replaced, but not for one that an `undo` has set aside.
Once an output is gone, its listings refuse a sample that has lost a lane (`planning/lost_inputs`), under `--serial` too. For a reused sample they have hashes of its files' names. A listing of 0.2.0 lacks those, so other files than before are refused until `--reuse` names that evidence. Evidence of 0.1.0 lacks them too, and takes moving the state folder.

A sample that is already saved or finished stands, as it does against the job's own kept folders. A command cannot weigh a folder that nothing leads it to, as when an output is moved together with its state folder, or `--serial` has made it and left none. It sees just what a first run sees.

**Test.** `kept_folders::a_folder_that_is_kept_beside_a_reused_output_counts_too` and those after it, and `check/chores.py`. That cannot count the lanes of discarded work without a CRAM, so it accepts a refusal that names such work.

**Cost.** Each planning host lists the parent of each reused output, and reads the manifests in its `_replaced`. A listing has 16 bytes for each file of a reused sample. If a reused output's log is not in `OUT.state`, a copy that drops dates can put discarded work on the wrong side of it.
To call a sample from what is left, or from lanes that have been renamed, the state folder must be moved too. Once a corrected sample's delivered folder is taken away, the one that it replaced must be removed as well.
