# Two contents of a file went into one output if a task might have made the second

**Showed.** With status 0, the output mixed two versions if a task edited a file that others read, if the user edited a file that a task had open for writing or that a killed task had been changing, or if the edit went into SQLite's log.

**Found by.** A review, and independent tests.

**Cause.** Seven places guessed who had made a change, and any doubt excused it.

**Fix.** One rule, `used/comparer`: two contents that have been read differ, whoever made them. What tasks have left, the ends of changes and the warning are deleted. The job's own changes still excuse names and sizes, a file made where none was, and what an attempt reads back of its own writing.
An empty `-wal` is as good as none, and only a write makes it a task's own. A file that tasks use up stays in the table as a *former* version, which only another use contradicts. A sign on storage then lets `--overwrite` know of that.

| Tried | Result |
| --- | --- |
| Every open for reading and writing is a read | Refused `dd conv=notrunc`, `h5py.File(name, "w")`, and tasks that each write their part of one file. The tracer now follows that thread until it reads or closes the file. |
| Every changed file refuses a resume | Refused tasks that read a file and then rewrite or remove it. Hence former versions. |
| Know caches by the endings `-shm` and `.nbc` | An independent test mixed a table called `igh-shm`. A `-shm` now needs its database beside it. |

**What no fix can tell.** With a file mapped, `m[i] = 1` and `m[i] = m[i - 1] + 1` make the same system calls and touch the same page, and the second mixes two contents. Only stopping at every instruction could tell them apart, since no page can be made writable but unreadable. So tasks that fill one `numpy.memmap` are refused until `--host-path` names it.
On NFS, hosts that map one file also [write back each other's pages](used-nfs-hosts-write-one-file.md).

**Test.** `two_versions`, `ordinary_use`, and `used_files::an_edit_of_what_a_killed_attempt_was_changing_is_refused`.

**Cost.** Counters, and databases that several tasks write, need `--host-path`. So does unfinished work of 0.2.0 whose tasks each wrote and read one scratch file. A followed thread stops at up to 10,000 calls.
So does a cache in `/tmp` that tasks build again with other bytes, such as a gzip file with its date: nothing shows that the two are as good as each other.
