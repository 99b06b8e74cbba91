# A `$BASH_ENV` that redirected stderr hid failed stages, and hung `eval`

**Showed.** With `exec 2>>log` in that file, `x=$(tool | cat)` published the partial output of a tool that failed. `source`, `eval` and traps hung.

**Found by** a tester of users' jobs.

**Cause.** The shell reports on descriptor 197, a copy of its stderr. It made that copy itself, after bash had read the file.

**Fix.** If `$BASH_ENV` is set, a shell that does not read it makes the copy, and then becomes the command's. If the file closes that descriptor, the attempt fails.

**Test.** `streaming::a_killed_program_is_seen_though_bash_env_redirects_stderr`.

**Cost.** Where `$BASH_ENV` is set, bash is loaded twice for each attempt.
