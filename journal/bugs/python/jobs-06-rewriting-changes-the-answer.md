# Rewriting a command changed its answer

**Showed.** `tool <&0 & wait` got no input, `$_` was `0`, nested backquotes gave nothing, and `eval` lost words. All
exited 0.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** A watcher went into the background in the job's place, a DEBUG trap ran before every command, and the grammar
was not bash's. What could not be parsed was run all the same.

**Fix.** The design of [jobs 2](../commands/jobs-02-failure-before-and.md). Checks and watchers pass on `$?`, `$_` and `set -e`. A
background job's watcher keeps its input. Constructs that could see the rewriting are refused, with what to write
instead (`watchers/refusals.rs`).

**Test.** `odd_commands_give_bashs_answer`, `no_construct_is_refused`,
and the generated commands. The refusals and their test went when [a watcher](../../watching-jobs.md) came.

**Cost.** Those refusals. `$LINENO` may differ within a trap or after a here-document in a substitution.
