# A harmless failure in a trap that `$BASH_ENV` sets failed the job

**Showed.** With `trap 'rmdir absent || true' EXIT` in that file, every attempt failed.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The trap had no checks, and [any failure in such text](new-stream-text-that-runs-unseen.md) fails the attempt.

**Fix.** Before the command runs, the shell has its traps rewritten like the text of an `eval`, with the functions that they call. Nothing is refused.
**Was left open:** if logstep cannot follow one, such as a DEBUG trap, or its function differs from shell to shell, all stay as they are, and a failure in them still fails the attempt.

**Test.** `streaming::a_trap_from_bash_env_may_deal_with_a_failure`.

**Cost.** If `$BASH_ENV` is set, a subshell for each attempt, and one rewriting if it sets a trap.

**Closed** by [watching the commands' processes](../../watching-jobs.md). No trap is rewritten any more. The tests named above have given way to `streaming::a_trap_from_bash_env_may_deal_with_a_failure`.
