# A script that is never run kept a job from resuming

**Showed.** `--map 'for x in m; do sh $x.sh; done'` had saved some work. Once `plot.sh` was written in the same folder, the resume was refused.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Scripts are found by reading the command, so `$x.sh` stands for every `*.sh` there.

**Fix.** A script that is found only in that way is no change if it is new, since no saved task can have run it (`Binding::UnlessNew`). One that a pattern such as `*.sh` takes still is.
**Was left open:** an edit to one that was there at the last launch refuses the resume, since nothing short of running the command tells which it takes. Undo the edit, and the job resumes with all its work.

**Test.** `used_files::a_change_to_anything_else_neither_stops_a_job_nor_keeps_it_from_resuming`. It came with the watcher, below.

**Cost.** Such a command is searched twice. A loop over names that it gets from `ls`, and to which it adds `.sh` itself, no longer notices a new script.

**Closed** by [watching the commands' processes](../../watching-jobs.md). Only a script that is run counts.
