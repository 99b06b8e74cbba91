# A file's name could command the user's terminal

**Showed.** Escapes in an input's name, or in a CRAM's header, reached stderr and `logstep status` as they were.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Messages quote names and content, and nothing looked at them.

**Fix.** `print_line`, the progress bar, `status`, `logs` and `verify` spell out control characters, through
`printable`.

**Test.** `bad_input::a_terminal_s_escapes_in_a_file_s_name_are_not_printed_as_they_are`.

**Cost.** `logstep logs` shows a command's colours as text. What a user's own commands write to stderr still passes as
it is.
