# A resume of `stream` mixes two versions of a data file that is not shared

**Showed.** A mapper reads a table that is neither an input nor given with `--share`. It is edited between a stop and
the resume, and the output has lines of both versions. An installed program that is upgraded does the same.

**Cause.** Only inputs, shared files, scripts and named variables are compared.

**Open.** Finding the files is the lesser part. We traced a small mapper with `strace`: it touched 372 paths, most of
them each host's own. Its table looked just like a log that it appended to and read back, and like a file that only
paced it. Those change in every launch, so counting all that is read refuses every resume of such a job, and
`--overwrite` would discard its work each time. Counting the files that the text names has the same fault. Running saved
tasks again to compare breaks promise 4, and repeats their side effects. Only the user can tell a table from a log,
which is what `--share` is for. Not built: a tracer that leaves out what the job itself writes. It would need ptrace or
seccomp, which disable setuid programs and which some sites forbid, and a record of each task's files in the saved work.

**Test.** `known_issues::stream::a_resume_never_mixes_two_versions_of_a_data_file`, expected to fail.

**Cost.** None.
