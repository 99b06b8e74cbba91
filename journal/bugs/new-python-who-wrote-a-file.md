# A Python job cannot always tell its own writes from other people's

**Showed.** A file that is added to a task's folder while the script runs, or within 10 s of a kill, passes for output:
the step is reused, with a warning. The other way round, a step fails if several tasks name a file that was there
before, and a program such as `tee` or SQLite writes it. And a step is refused once a later one has rewritten a file
that it read.

**Cause.** Only Python's own writes and a shell's `>` are seen, and each step knows only those of its own workers. For
the rest there is only the date.

**Open.** No file system says who wrote a file, and fanotify needs root and sees one host. Taking every unseen write for
a change fails each job whose tools write beside their inputs. Taking it for the job's lets a replaced input give a
mixed answer. SQLite's audit event comes before its connection can be watched. Reading later steps' notes is untried: in
a loop, each step would read those of all the others.

**Test.** `test_a_sample_that_is_added_while_the_script_runs_is_not_taken_for_output`,
`test_a_script_resumes_after_a_step_has_rewritten_what_an_earlier_one_read` and a case of
`test_a_log_that_all_tasks_name_is_no_input` in `python/tests/test_resumes.py`, which are expected to fail.

**Cost.** None.
