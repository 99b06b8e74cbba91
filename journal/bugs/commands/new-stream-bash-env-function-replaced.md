# A function from `$BASH_ENV` was not the one that bash would have run

**Showed.** If that file defined a function otherwise for some host or task, all ran the planner's version, with status 0. And what the file's `EXIT` trap
printed was run as a command.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The definitions are listed once, at planning, and are then defined again with checks. The list had no end.

**Fix.** An attempt whose shell has another definition fails, and says to `source` the file in the command. The list has an end.

**Test.** `streaming::a_function_from_bash_env_is_the_one_that_bash_would_run`.

**Cost.** One more subshell for each such function in each attempt. Hosts whose versions of bash print a function differently must `source` the file too.
