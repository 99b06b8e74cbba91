# A resume took another job's files for those of its saved tasks

**Showed.** A job was stopped. Another, with another parameter, wrote the same `chunks/N`. The first resumed, and exited 0 with pairs of both.

**Found by.** An independent test of the clients.

**Cause.** A file that a task had made only had to be there, and no shorter.

**Fix.** If a call has begun a file and closed it, the table has its checksum, or its date beyond 64 MiB. A resume compares that, and so does a later step or the script that reads it.

**No fix is possible** for a file that the job has written twice, or appended to. An attempt that was killed may have left anything there, and nobody has seen what.

**Test.** `python/tests/test_made_files.py`.

**Cost.** Each such file of up to 64 MiB is read back once. After a copy that does not keep dates, larger ones need `--trust-dates`.
