# A sample that is put back after a purge is called from the lanes that are left

**Showed.** An `--overwrite` dropped a sample, whose evidence was kept in `OUT.replaced-*`. One of its lanes was purged, and its pattern was put back into the sheet. The next `--overwrite` called it from 1,432 of its 2,148 reads, with status 0. d638dbd3 refused that.

**Found by.** The old test of that refusal, and an independent test.

**Cause.** Since [sheets are pinned](../pinned-sheets.md), a kept folder is named and never opened. Neither the output nor the job's last listings have the sample, so this is its first run.

**Open,** by that design. Give the kept folder to `--reuse`, or the sheet a column `lanes`, and it is refused. To open kept folders for this one check was not tried.

**Test.** `kept_folders::nor_is_it_without_that_folder` is expected to fail.
