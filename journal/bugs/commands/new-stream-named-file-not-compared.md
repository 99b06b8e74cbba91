# A resume of `stream` mixed two versions of a file or a script that was named in full

**Showed.** A table was edited between a stop and the resume, and the output had both versions. It was named as `${TABLE:-table.tsv}`, as `"<table.tsv"` in Perl, after an apostrophe in
a here-document, or in ten other ways, or it was also an input. So did a module on `$PYTHONPATH`, the file `$BASH_ENV`, and a script that some text seemed to write.

**Found by** a tester of users' jobs.

**Cause.** The search tried to understand which words a text reads. Whatever it misunderstood was not compared.

**Fix.** `scripts/names.rs` understands nothing. Any stretch of a text, or of a variable that it reads, may be a name, and a file counts if each step of its path is one. The lists of commands that read nothing are
no longer asked. Only the word after a `>` is left out, and not the file, which may be named elsewhere. Logs are told from tables [by watching them](new-stream-resume-mixes-unnamed-data.md).
An input that is named is such a file too, and so is a script that the command may write. `$BASH_ENV` and the modules on `$PYTHONPATH` are scripts, and the search follows defaults and here-documents. At first it [reached too far](new-stream-search-reached-too-far.md).
A script that it still misses is compared by a resume, as long as it is named.

**Test.** The search has given way to [a watcher](../../watching-jobs.md), and its tests to `used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used`,
`a_resume_never_mixes_two_versions_of_an_input_that_every_task_reads`, `what_a_killed_attempt_has_written_does_not_keep_a_job_from_resuming` and `a_change_to_anything_else_neither_stops_a_job_nor_keeps_it_from_resuming`.

**Cost.** More resumes are refused, with the way out: for a file whose name merely is some word of a script, for a mended input that is named, and for a log that the text names and that only killed attempts wrote.
Planning lists each folder that is reached, and those of the `PATH`, but no more than 32 entries for each word. Each attempt has more files to `stat`.
