# Marking pipelines

## The problem

The tracer sees every stage of a pipeline end, but not whether the command deals with the last one's status.
When `b` fails, `a | b && c; d` and `a | b || d` make the same system calls and set off the same traps. The first has lost data, and the second is sound.
Only the text tells them apart. An ERR trap [missed the first](bugs/commands/stream-failed-stage-counts.md).

## Options

| Option | Result |
| --- | --- |
| Mend the trap's words | Closes the cases of `IFS`, `ERR` and `((`, but not `&&` or `&`. |
| Fail every last stage that fails | Refuses `a \| b \|\| true` and `if a \| b`. |
| Wrap each pipeline in checks, as 0.1.0 did | That had to put `$?`, `$_`, `set -e` and traps back, and refused a dozen constructs. |
| **Add a redirection that does nothing** | Chosen. Of the others, only 0.1.0's was ever built. |

## How it works

`jobs/stream` parses the command, with a shorter form of 0.1.0's parser, and works out the *fate* of each status: dropped, asked (before `&&`) or tested.
It adds two redirections that close descriptors which no process can have. The filter stops only such a `close`, so the tracer learns the fate in the very process that runs the stage.

- A function's last pipeline has its caller's fate. So calls are marked too. Bash undoes redirections in the opposite order, which shows where a call ends.
- A shell that sources a file is given a marked copy in memory. Exported functions are marked in the environment.
- An `eval` of unknown text is made to read it from a here-document, and gets a marked copy likewise.
- Under `lastpipe`, a last stage's mark is undone too. The tracer then reads its status from the shell's memory.
- A last stage without a mark must succeed, or be a "no" of `grep`. So where the parser gives up, a command can fail needlessly, but no failure counts.

## Wrong guesses

- That a mark does nothing anywhere. dash takes it for an argument, so functions get none in a text that prints them with `declare -f`. And bash does not run a last command in its own place if that has a redirection, which changes what `kill $!` ends. Calls outside functions now get a mark only if something tests them.
- That the first file which `source` opens is its text. Its own redirections come first, so its mark goes last.
- That a loop's status is its body's. In `for ...; done || exit`, that holds only for the last round.
- That `return $?` deals with a failure. It only hands it to the caller.
