# A resume can mix two versions of what only other code reads

**Showed.** A file that nothing names and that only another program or a library in C opens is changed between a stop
and its resume. The output has pairs from both versions. So it is with an environment variable, which gets a warning if
the code names it, and with a file that the code names, if the edit is not clearly later than a kill.

**Cause.** Python's audit hook sees only Python's own opens, and no `stat`.

**Open.** The hook now also takes the words of commands, SQLite's and ctypes' paths, and listings. To see all needs
ptrace, which some sites forbid, and which would still have to tell data from each host's system files. Counting every
file that changed while the job was stopped, or every variable, refuses unchanged jobs: each launch has new logs, and a
new `SLURM_JOB_ID` and `TMPDIR`. Running saved tasks again to compare them repeats their side effects, and misses one
file in thousands.

**Test.** `test_a_resume_does_not_mix_versions_of_what_only_other_code_reads` in `python/tests/test_resumes.py`, which
is expected to fail.

**Cost.** None.
