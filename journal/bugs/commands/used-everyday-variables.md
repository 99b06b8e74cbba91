# `$WINDOW` differed between hosts, and Snakemake's variables cost all saved work

**Showed.** A command that named `$WINDOW`, `$TEMP`, `$LINES` or `$HOST` mixed two values with status 0. A Snakemake rule that resumed on other cores discarded 10 of 10 saved tasks.

**Found by.** An independent test.

**Cause.** One list of names was each host's own, whoever had set them. It had everyday words, and lacked five of Snakemake's counts of threads.

**Fix.** Only variables that say where a process runs are always the host's. The others are compared if the command, or a function that it calls, names them. An everyday word must also show who has set it, as `WINDOW` does by `STY`, since a script may name it too.
Having `--overwrite` discard only for named variables was not chosen: a script's new setting would then be ignored.

Launch scripts number hosts by `$HOST`, so any number there was the host's own, and a taxon's id mixed. It now is only if it equals `--host-index`.

An independent test then found that a family such as `PBS_*` hid `PBS_JOBID`, so that a command which named it could not resume. The closer entry now decides (`the_closer_entry_decides_for_a_variable_that_the_command_names`).

**Test.** `variables::a_variable_is_frozen_and_compared_whatever_it_is_called`, `two_versions::a_number_in_a_variable_called_host_is_compared`, the requeue in `ordinary_use`, and `test_used.py`.

**Cost.** A named `$JOB_ID` or `$NCPUS` that differs needs `--host-var`. 0.2.0 kept no such value, so a job that it began is refused until that option vouches for it.
