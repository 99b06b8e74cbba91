# A variable that differed between hosts was mixed into the answer, and then blocked the resume

**Showed.** `--map` named `$K`, which was 0 on two hosts and 1 on a third. The output had lines of both, with status 0, and the same commands
were refused afterwards. A script that merely logged a variable of the session could never be resumed.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only the planner's values were recorded, those of every variable in every script, and only the next planner compared them.

**Fix.** The variables that the command itself names are settings, like its text, so a host with another value is refused as it joins, with the remedy.
That includes those without a `$` in a sum: `((K))`, `let`, `declare -i`, `${a[K]}`, `${s:K}` and `[[ K -gt 1 ]]`.
Those that a script reads, other than to log them, are compared at a resume [as data files are](new-stream-resume-mixes-unnamed-data.md). So is one that another variable names, as in `x=K; echo $((x))`.
`tool $X` is the same run whether `$X` is a parameter or the host's own disk, so at first hosts could differ in those. Now a host with another value does no task until the user excuses that, which works while the job runs.
The locale, `$TZ` and the few others that the C library and the interpreters heed by themselves (`scripts/conventions.rs`) are compared at every resume, and all commands get the planner's.
At first a host with other values did no task. But one login shell then left a job of `cat` with one host.

**Was left open.** Any other variable that only a program reads, such as `$BLASTDB`, or whose name is put together, is not compared. `BLASTDB=$BLASTDB blastn` has it compared.
Nor is whether a host has the locale installed, which is part of its system.
We tried a digest of the whole environment, less what is bound to differ. An unchanged job was then refused from another terminal, for `$TMUX`, and logins and schedulers set dozens like it, under names that no list has.
No fix is possible short of running every task again: a program reads a variable from its own memory, so nothing outside it tells a launch that must be refused from one that must resume.

**Test.** `variables::a_resume_goes_on_with_the_variables_that_the_job_began_with_and_says_which_differ`,
`all_hosts_work_with_the_planners_variables` and `it_does_no_task_with_another_value_of_a_variable_that_the_command_names`. They came with the watcher, below.

**Cost.** A command that means a variable to differ by host must write `$(printenv K)`, unless its name shows that, as `$GPU` or `$MY_HOST` does.
A script that passes a label of the launch on to a program is refused at its first resume, and one that passes a label of the host fails on other hosts, until the user runs the `mkdir` that the refusal gives.
A resume is refused in that way for another locale or `$TZ`, even if the command has no use for them, and [even if only the hosts differ](new-stream-hosts-locales-block-resume.md).

**Closed** by [watching the commands' processes](../../watching-jobs.md). The whole environment is frozen, so it does not matter who reads a variable.
