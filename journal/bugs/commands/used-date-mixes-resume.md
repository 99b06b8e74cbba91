# A file's date changed, and mixed a resume

**Showed.** The mapper chose by `[ a -nt b ]`. After `touch a`, the resume gave the other answer.

**Found by.** A review.

**Cause.** `stat` gives every field, so no call shows that a date is wanted.

**Fix.** The process shows it: `make`, `stat`, `date` and `ls -t`, or words such as `-nt` and `getmtime` in its arguments or its script. The dates that such a process sees are compared, to the second.
Modes and owners are compared likewise, for `ls -l`, `stat`, `-perm` or `st_mode`.
Where nothing shows it, all three count for any file that an attempt looks at and does not read. Shells and plain tools such as `cp` are known not to want them, and Python's look at a cached module is left out.

**The rest is outside the contract,** by two verdicts of the design review of d638dbd3: on "dates and modes that leave no sign", and on the working folder's listing, which it gave for edits between a script's steps. [The limits](../../../docs/limits.md#your-own-commands) say it.
The answer can still be wrong, short of refusing each resume after a `touch`. `test_known_mixes.py` expects it to fail. Take two programs that each call `stat` on a table and then read it, as Python's `open` does. One drops the date, and the other chooses by it. Until the table is touched, they make the same calls and write the same bytes.
So any rule resumes both after a `touch`, or neither. The first is nearly every program, and a `touch` or a `cp -r` of its files must not cost its work. Only running the saved tasks again would tell them apart, and that is the loss itself.
A review answered that a refusal costs no work, since `--assume-unchanged` keeps it. So counting every date that `stat` gives for a path was tried. It stopped a sound job of `used_files::HARMLESS`, and still missed the test's program, which asks of a file that it has open. To count those calls too would take in nearly every file that is read.
Showing later tasks the old date would give the answer for files that no longer exist.

The same holds for `ls | grep fq` and `ls | wc -l`, once a scheduler has put a new log in the working folder. A requeue must not stop the first, so it cannot stop the second. [The names in `/tmp`](used-names-in-tmp.md) have no such verdict, and stay open.
A task that *uses* a name which a saved task's listing lacked does stop the job.

**Test.** The rows of `used_files::CHANGES` that say "dated" or "of mode", and those of `HARMLESS` with a `chmod`.

**Cost.** The tracer reads each script of up to 1 MiB as it starts. A file that is only looked at takes two more calls and entries. Its `touch` takes `--assume-unchanged`, and its `chmod` takes `--trust-dates`.
