# A program that was killed in text that logstep had not seen cost lines

**Showed.** `e=eval; command $e './tool | cat'` ended with status 0 and without the lines of a tool that was killed. So did `${v@P}`, an alias or a function
from `$BASH_ENV`, a function whose name is put together, `command_not_found_handle`, and more.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Checks are put into the text, and bash has endless ways to run text that no rewriting sees.

**Fix.** The shell loads `reaper.c`, which stands in for `waitpid`, and so sees every child end. Each check tells it the status that it has judged. A failure that no
check judges fails the attempt. It needs no privilege, and no program of the command inherits it. (Those that `$BASH_ENV` runs do, and it does nothing there.)
A redirection without a command, as in `if </dev/tcp/host/80`, fails in a child too, and so has a check. The rewriting stays, since only the text shows whether an `||` deals with a
status, and site files such as `conda.sh` are full of those. Traps and bash's "Killed" would not do: the command can replace or redirect them, and neither tells of an early stage.
**Was left open:** the same text in an exported function that another bash runs. We tried leaving the library in the environment, and having the function start the watch.
That caught the killed program. But a later `grep -q x || echo none` in that shell then failed the job, and a program built with AddressSanitizer refused to start. A bash that is
linked statically loads no library, and has only the checks.

**Test.** `streaming::a_killed_program_is_seen_however_its_text_is_run`, `a_function_is_checked_also_if_only_the_environment_names_or_defines_it`, and rows and a generated form in
`against_bash.rs`.

**Cost.** In such text a harmless failure fails the attempt too, with what to write instead. The library needs `/proc`. If `$BASH_ENV` is set, each process runs it once more.

**Closed** by [watching the commands' processes](../../watching-jobs.md). Processes are judged, and no text is. The tests named above have given way to `streaming::a_killed_program_is_seen_however_its_text_is_run`.
