# A script that is never run keeps a job from resuming

**Showed.** `--map 'for x in m; do sh $x.sh; done'` had saved some work. Once `plot.sh` was written in the same folder, the resume was refused.

**Cause.** Scripts are found by reading the command, so `$x.sh` stands for every `*.sh` there.

**Open.** Nothing short of running the command tells which of them it takes. To pass over a new one would let a loop over `*.sh` mix two answers,
which is worse. The refusal names the file: move it away, and the job resumes with all its work.

**Test.** `known_issues::stream::a_new_script_that_is_never_run_does_not_keep_a_job_from_resuming`, which is expected to fail.

**Cost.** None.
