# A failed last stage counted, and a sound command failed

**Showed.** A cut gzip file counted after `IFS=,`, if the command had `ERR` in any word, in `a | b && c; d`, and in `a | b & wait`. `false | cat &` could end unseen. `((n++))` after a tested pipeline failed a sound command. 0.1.0 was right in all of them.

**Found by.** An independent test.

**Cause.** The last stage was left to an ERR trap. Bash runs none before `&&` or for a job in the background. The trap joined `PIPESTATUS` by `IFS`, and that array is stale after `((`.

**Fix.** [Marks](../marking-pipelines.md) tell the tracer what becomes of each last stage's status, and it judges that stage as it does the others. A stage that has closed its output is awaited.

An independent test of the fix found marks in the input of `. ./lib <table`, marks that `declare -f` handed to dash, a loop before `||` that excused every round, and nine sound idioms that failed. All but two of those idioms are mended.

Text that `eval` takes from a variable had no marks, so `a | b || c` failed there. It now passes through a here-document, which the tracer marks. Under `shopt -s lastpipe` a last stage in braces has no process, and its failure before `&&` counted. A subshell now repeats its status, in a text that names the option. Doing that in every text broke valid bash. So if another text has set it, each program of such a stage must succeed instead.

**Open.** In that last case, a stage that fails by a builtin alone, as by `return 1`, still counts before `&&`.
Expected to fail: `known_issues::inputs::a_last_stage_that_fails_by_a_builtin_under_another_texts_lastpipe_is_judged`.

**What no fix can tell.** `a | awk '{ exit 1 }' && b` fails, as in 0.1.0. An `awk` that says "no" and one that gives up on a bad line end alike, and the second must not count. The message says to write `if`.

**Test.** In `jobs/stream`: `generated_idioms_fail_if_a_stage_does_unheeded_and_give_bashs_answer_otherwise`, on 512 commands, and the lists in `tests.rs`, which have 0.1.0's failing pipelines again. The test after it has `lastpipe` and `eval`.

**Cost.** A parser of about 600 lines. A marked command stops two or four more times, at about 20 µs each. An `eval` of unknown text takes about 0.2 ms. Pipelines in an exported function are judged in any bash that runs it, as in 0.1.0.
