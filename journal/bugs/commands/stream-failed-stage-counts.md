# A failed last stage counted, and a sound command failed

**Showed.** A cut gzip file counted after `IFS=,`, if the command had `ERR` in any word, in `a | b && c; d`, and in `a | b & wait`. `false | cat &` could end unseen. `((n++))` after a tested pipeline failed a sound command. 0.1.0 was right in all of them.

**Found by.** An independent test.

**Cause.** The last stage was left to an ERR trap. Bash runs none before `&&` or for a job in the background. The trap joined `PIPESTATUS` by `IFS`, and that array is stale after `((`.

**Fix.** [Marks](../../marking-pipelines.md) tell the tracer what becomes of each last stage's status, and it judges that stage as it does the others. A stage that has closed its output is awaited.

An independent test of the fix found marks in the input of `. ./lib <table`, marks that `declare -f` handed to dash, a loop before `||` that excused every round, and nine sound idioms that failed. All but two of those idioms are mended.

Text that `eval` takes from a variable had no marks, so `a | b || c` failed there. It now passes through a here-document, which the tracer marks.

Under `shopt -s lastpipe` a last stage may have no process, and its failure before `&&` counted. A subshell at first repeated its status. That broke valid bash if it was done in every text, and otherwise missed
an option that another text had set. The tracer now reads `$?` from the shell's memory, at the call by which that takes its input back (`trace/last_status`). A bash without symbols is refused at such a stage.
A `return` there leaves the function, and its status is the caller's business, as any function's is.

**What no fix can tell.** `a | awk 'NF != 3 { exit 1 }' && b; c` fails, as in 0.1.0. One user means "do `b` only for tables of three columns", and another "give up on a damaged line". Their texts, inputs and system calls
are the same, so any rule treats both alike, and the second must not count. The message says to write `if`.

**Test.** In `jobs/stream`: `generated_idioms_fail_if_a_stage_does_unheeded_and_give_bashs_answer_otherwise`, on 512 commands, and the lists in `tests.rs`, which have 0.1.0's failing pipelines again. The two tests after it have `lastpipe` and `eval`.

**Cost.** A parser of about 600 lines. A marked command stops two or four more times, at about 20 µs each. An `eval` of unknown text takes about 0.2 ms. Pipelines in an exported function are judged in any bash that runs it, as in 0.1.0.
