# A resume can mix two versions of what only other code reads

**Showed.** Something that nothing names is changed between a stop and its resume, and the output has pairs from both
versions. That is mended for a variable that a function reads from `os.environ` or names in a shell's command, for the
files of a shell's pattern, for a path that goes through `os.fsencode`, as h5py's do, for a file that C keeps open,
and for one whose size a function asks. It is not for one of which it only asks whether it exists.
It remains for what a program finds by itself, as `find d | xargs cat` and `printenv K` do, and for a file that only the
code names, if the edit is not clearly later than a kill.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Workers see only what passes through Python.

**Open.** A look at `/proc/self/fd` after each call is kept, but sees no file that has been closed, and no other
process's. A trial of inotify on the working folder saw what `xargs cat` read there. It missed a file in another folder,
and reported a log that an unrelated process read, with nothing to tell the two apart, so unchanged jobs would be
refused. A seccomp filter needs `no_new_privs`, under which a setuid program, as Singularity may be, lost its rights in
a trial. Some sites forbid ptrace. A program's `getenv` is no system call at all: a job whose tool uses `$K` for its
answer, and one whose tool ignores it, look the same, and only the first may be refused. Nor does
`os.path.exists` show whether its answer goes into a pair, or ends a wait for a file that comes while the job is stopped.

**Test.** `test_a_resume_does_not_mix_versions_of_what_only_other_code_reads` in `python/tests/test_resumes.py`, which
is expected to fail, as is `test_a_resume_does_not_mix_answers_to_whether_a_file_exists`. The mended cases are in the tests around them.

**Cost.** A variable that differs in each launch, and that a function reads for more than a message,
[gets the step refused](new-python-unchanged-job-refused.md), unless its name shows that or it is read from `os.environb`. A host that comes late with another value is left out. A
variable that workers have found to differ between hosts only gets a warning. Each call lists its descriptors, and a
command's patterns are expanded twice.
