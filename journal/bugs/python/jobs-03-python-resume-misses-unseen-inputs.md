# A resume can mix two versions of what only other code reads

**Showed.** Something that nothing names is changed between a stop and its resume, and the output has pairs from both
versions. That is mended for a variable that a function reads from `os.environ` or names in a shell's command, for the
files of a shell's pattern, for a path that goes through `os.fsencode`, as h5py's do, for a file that C keeps open,
and for one whose size a function asks. It is not for one of which it only asks whether it exists.
It remains for what a program finds by itself, as `find d | xargs cat` and `printenv K` do, and for a file that only the
code names, if the edit is not clearly later than a kill.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Workers see only what passes through Python.

**What stayed open in 0.1.0.** A look at `/proc/self/fd` after each call is kept, but sees no file that has been closed, and no other
process's. A trial of inotify on the working folder saw what `xargs cat` read there. It missed a file in another folder,
and reported a log that an unrelated process read, with nothing to tell the two apart, so unchanged jobs would be
refused. A seccomp filter needs `no_new_privs`, under which a setuid program, as Singularity may be, lost its rights in
a trial. Some sites forbid ptrace. A program's `getenv` is no system call at all: a job whose tool uses `$K` for its
answer, and one whose tool ignores it, look the same, and only the first may be refused. Nor does
`os.path.exists` show whether its answer goes into a pair, or ends a wait for a file that comes while the job is stopped.

**Closed.** Workers run under [the watcher](../../python-scripts.md), which sees what any program reads, lists or finds absent. They get the environment that the job began with.

**Test.** `test_a_resume_does_not_mix_versions_of_what_only_other_code_reads`, `test_a_resume_does_not_mix_answers_to_whether_a_file_exists` and `test_one_that_no_code_names_stays_as_it_was`, in `python/tests/test_resumes.py`.

**Cost.** A file that a function waits for must be named in `host_path`.
