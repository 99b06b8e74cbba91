# A last backslash, `eval break` and `caller` did not do what they do in bash

**Showed.** A backslash at the end of a command, or of what `eval` or `source` ran, took in what logstep put after it. `eval break` failed the attempt. A sourced file was
`/dev/fd/196` to `caller`, to `$BASH_ARGV` and within an `eval`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Checks and a newline were appended to the text. Late text was rewritten as if no loop were around it, and was sourced from a here-string.

**Fix.** Such a backslash is doubled, and the text is passed on to the byte. The request says how many loops there are. `source` is given the file's own name, and
`reaper.c` answers its `open` with the rewritten text.

**Test.** Rows of `odd_commands_give_bashs_answer`, and a generated form, in `against_bash.rs`.

**Cost.** None. Without that library, as in another shell, the file is still `/dev/fd/196`.
