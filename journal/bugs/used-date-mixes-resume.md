# A file's date changed, and mixed a resume

**Showed.** The mapper chose by `[ a -nt b ]`. After `touch a`, the resume gave the other answer.

**Found by.** A review.

**Cause.** `stat` gives every field, so no call shows that a date is wanted.

**Fix.** The process shows it: `make`, `stat`, `date` and `ls -t`, or words such as `-nt` and `getmtime` in its arguments or its script. The dates that such a process sees are compared, to the second.
Modes and owners are compared likewise, for `ls -l`, `stat`, `-perm` or `st_mode`.
Where nothing shows it, all three count for any file that an attempt looks at and does not read. Shells and plain tools such as `cp` are known not to want them, and Python's look at a cached module is left out.

**What no fix can tell.** A program that shows no sign, reads a file and also goes by its date makes the same calls as one that only reads it. Refusing the first would let a `touch` or a `cp -r` of its sources cost every job its work.

**Test.** The rows of `used_files::CHANGES` that say "dated" or "of mode", and those of `HARMLESS` with a `chmod`.

**Cost.** The tracer reads each script of up to 1 MiB as it starts. A file that is only looked at takes two more calls and entries. Its `touch` takes `--assume-unchanged`, and its `chmod` takes `--trust-dates`.
