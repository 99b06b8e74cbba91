# A sample that is put back after a purge is called from the lanes that are left

**Showed.** An `--overwrite` dropped a sample, whose evidence was kept in `OUT.replaced-*`. One of its lanes was purged, and its pattern was put back into the sheet. The next `--overwrite` called it from 1,432 of its 2,148 reads, with status 0. d638dbd3 refused that.

**Found by.** The old test of that refusal, and an independent test.

**Cause.** Since [sheets are pinned](../../pinned-sheets.md), a kept folder was named and never opened. Neither the output nor the job's last listings had the sample, so this was its first run.

**Fix.** The planner opens the folders that are kept beside the output, and beside each output of `--reuse` (`campaign/kept`). They refuse a pattern that finds some of their files and not all. They supply nothing, so there is no choice to bring back.
An output that has the same rows is the later word, so an ordinary run compares no file twice. A folder whose files have all been replaced says nothing, since a mix-up is the usual reason to keep one.

Making them candidates of the listing, as a misfit output is, was not built. A sample's sources differ with and without candidates, so the `rm -r` that each run asks for would have changed an unfinished job.

**Test.** `kept_folders::nor_is_it_without_that_folder`, and the one after it. `check/chores.py` holds kept folders to this too.
