# A power cut under `--overwrite` could leave a marker in the old output

**Showed.** In the simulator, the next launch exited 1, since "the job did not write out/.replaced".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The old output was renamed aside, and a marker in it was made durable before the rename was. The power cut undid only the rename.

**Fix.** Both folders of the rename are synced before the marker is made.

**Test.** The simulator checks that order in every seed that replaces an output.

**Cost.** One more sync.
