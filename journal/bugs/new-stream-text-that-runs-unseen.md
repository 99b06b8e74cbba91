# A program that was killed in text that logstep had not seen cost lines

**Showed.** `--map work`, where `work() { ./tool | cat; }` came from the file `$BASH_ENV`, ended with status 0 and without the lines of a tool that was killed.
So did `--map '$WORK'`, where the environment named an exported function. `PATH=d:$PATH source e` ran `./e` and not `d/e`.

**Cause.** Only exported functions that the text spelt out were rewritten. The file to source is looked for before an assignment in front takes effect.

**Fix.** Bash is asked which functions `$BASH_ENV` defines, and the values of the command's variables count as names. That `source` is refused.
**Open:** bash has more ways to run text, and these get no checks: `command $e`, `builtin $e` or `$c eval`; `$e` in POSIX mode; `${v@P}`; `declare -a v='($(...))'`;
a function whose name is read from a file or put together; an alias from `$BASH_ENV`; `command_not_found_handle`; and `eval` in an exported function, under a program that closes descriptor 197. A function cannot stand in for a
builtin that `command` calls, and to refuse every `command $x` would refuse sound commands, and files of a site's that cannot be edited.
Also, a sourced file is `/dev/fd/196` to `caller`, to `$BASH_ARGV` and within an `eval`.

**Test.** `streaming::a_function_is_checked_also_if_only_the_environment_names_or_defines_it`, and a row in `against_bash.rs`.
Expected to fail: `known_issues::stream::an_eval_is_checked_however_it_is_called`.

**Cost.** If `$BASH_ENV` is set, each process runs it once more. A function of that file's that the command names, and that cannot be checked, is refused.
