# `verify` never returned if a named pipe stood in a file's place

**Showed.** With `mkfifo` in the place of a part, `logstep verify` hung.

**Found by.** The review of security, at bc4a6a6.

**Cause.** It opened whatever had the name, and opening a pipe waits for a writer.

**Fix.** It looks at each file's kind first, the list's too, and names any that is not a plain file.

**Test.** `verify::verify_names_a_pipe_in_a_file_s_place`.

**Cost.** A `stat` for each file.
