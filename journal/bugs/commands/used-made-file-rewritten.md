# A resume took another job's files for those of its saved tasks

**Showed.** A job was stopped. Another, with another parameter, wrote the same `chunks/N`. The first resumed, and exited 0 with pairs of both.

**Found by.** An independent test of the clients.

**Cause.** A file that a task had made only had to be there, and no shorter.

**Fix.** If a call has begun a file and closed it, the table has its checksum, or its date beyond 64 MiB. A resume compares that, and so does a later step or the script that reads it.

No task has seen the last of a file that the job has written twice, or appended to. A review found that a finished Python step's end can be recorded instead. The script's ledger now keeps those checksums, and a later step or the script may read no other content. A log that nobody reads may still change.

That left open a file that was written twice while its step was unfinished, and so for all of `stream`. [The fence](../../fence.md) has replaced all this: a task's files lie in the state folder until they are published, with checksums.

**Test.** `task_files` and `fence`.
