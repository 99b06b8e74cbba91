# A host that restarted as an `--overwrite` ended was told that the job had changed

**Showed.** Once, 0.1 s after the rename, on a mount with a cache of 1 s.

**Found by.** An independent test of the fixes.

**Cause.** The host holds the sheet against the output. Its cache may still show the sealed folder under its old name, or the replaced output under the new. A mock of the second gives the same refusal.

**Fix.** The sealed folder must also be listed, and an output with the replaced one's list is waited out (`planning/finished`).

**Test.** `reruns::a_cache_that_still_shows_the_replaced_output_is_waited_out`.

**Cost.** A few seconds before the refusal, if the user has put the old output back.
