# A resume took another job's files for those of its saved tasks

**Showed.** A job was stopped. Another, with another parameter, wrote the same `chunks/N`. The first resumed, and exited 0 with pairs of both.

**Found by.** An independent test of the clients.

**Cause.** A file that a task had made only had to be there, and no shorter.

**Fix.** If a call has begun a file and closed it, the table has its checksum, or its date beyond 64 MiB. A resume compares that, and so does a later step or the script that reads it.

No task has seen the last of a file that the job has written twice, or appended to. A review found that a finished Python step's end can be recorded instead. The script's ledger now keeps those checksums, and a later step or the script may read no other content. A log that nobody reads may still change.

**Open** for such a file while its step is unfinished, and so for all of `stream`: a killed attempt may have left anything there, and to refuse would stop every resume of a job that keeps a log.
Nor is it compared if it is SQLite's or hidden, if a later step changes it too, or if its step has changed over 10,000 paths. `test_known_mixes.py` expects the first case to fail.

**Test.** `python/tests/test_made_files.py`.

**Cost.** Each such file of up to 64 MiB is read back once, and the lead reads the smallest 64 MiB of each step's files again. After a copy that does not keep dates, larger ones need `--trust-dates`.
