# A new match of a pattern went unnoticed

**Found by** an independent test.

**Showed.** With `*/genes.txt` and a new folder, a rerun exited with 0 and the old answer. A resume mixed two expansions of `*.{bam,cram}`. So it went for `[[:digit:]]`, `$PWD/*.txt` and `Path(__file__).parent.glob`.

**Cause.** Any word with a wildcard, even `$?`, excused all the shell's listings of the working folder, and was matched whole against one name. Any listing that Python made after one look passed for an import's.

**Fix.** A listing counts in full unless it is proved to be for less. `jobs/stream/patterns` excuses the shell only if the text shows all that it can expand, and matches each pattern's first name, with braces spelt out.
`watch/trace/imports` takes a listing for an import's only after the three looks of a first import, or once the folder's date has moved.
That first refused numba's users, since `importlib.metadata` looks only once too. Its search is known by going on to `python3*.zip`.
A second test found `compgen -G`, and a pattern through a link to the working folder. The shell's listing now counts in full for those too.

**Tests.** `two_versions::so_is_one_that_any_other_kind_of_pattern_fits`, and those in `patterns.rs`.

**Cost.** A new file in the working folder now bars a resume of a command that lists it and also has `source`, `eval`, a function from elsewhere or an unquoted variable. Logs and hidden files still do not.
