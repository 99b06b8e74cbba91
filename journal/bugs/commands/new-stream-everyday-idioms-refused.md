# `source env.sh; tool`, `module load` and `a | grep -q x && b` no longer ran

**Showed.** After the fix for [jobs 2](jobs-02-failure-before-and.md), the first two were refused, and the third failed whenever nothing matched.
And `e=eval; $e 'tool | sort'` got past the refusal, so a killed tool lost its lines with status 0. So did one in an exported function
that was called as `step=f; $step`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only text that was known at planning could be checked, and every status to the left of `&&` was taken for a failure.

**Fix.** The shell hands what it is about to `eval` or `source` to the task's thread, and runs what the same rewriter makes of it
(`watchers/late.rs`). Functions named `eval`, `source` and `.` catch calls that the text does not show. An exported function is
checked if either text names it, even as a variable's value. To the left of `&&`, status 1 of
a `grep`, `cmp` or `diff` that is not redirected to a file is an answer. Any other status, or that of any other last stage, still fails the attempt.

**Test.** `tests/against_bash.rs` in `jobs/stream`: the generated commands now have `eval` and `source`, and so have the lists.
`streaming::an_exported_function_is_checked_however_it_is_called`.

**Cost.** Each `eval` or `source` starts a few processes, and needs `/proc`. What logstep cannot follow in such a text fails the attempts (in a function, only if that is called),
where a command is refused before any work. A sourced text gets a last line of comment, since bash 5.2 may otherwise end a subshell with the file's last program.
