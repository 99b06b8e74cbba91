# A program that is killed to the left of `&&` loses its lines

**Showed.** With `./tool >$t && cat $t; rm $t`, a killed tool cost the task its lines, with status 0. So did a function
on that side, and a command's own ERR trap.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Last stages and lone programs were watched by an ERR trap. Bash turns that off to the left of `&&`, and the
command can replace it.

**Fix.** There are no traps any more. A parser of our own reads the command, and decides from its text which statuses an
`if`, `while`, `!` or `||` sees. Every other program is followed by a check, and every stage, substitution and
background job has a watcher. A function learns from its caller whether its status is tested. What the parser does not
know is refused. What `eval` and `source` run is [rewritten as they run it](new-stream-everyday-idioms-refused.md). Running the text as it is under
`pipefail` lost: it misses `a | b; c`, which the guide lists.

**Test.** `tests/against_bash.rs` in `jobs/stream` runs 200 generated commands under logstep and under bash, and again
with one program killed. `LOGSTEP_COMMANDS=10000` tries more.

**Cost.** Commands with `PIPESTATUS`, or `kill` beside a background job used to run and are now
refused. Last stages and substitutions take a fork more. tree-sitter is
no longer needed.
