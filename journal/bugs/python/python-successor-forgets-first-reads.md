# After the loss of its first host, a Python job read two versions of a file

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). Tasks can no longer append to a shared file, so the open case has gone. The rest of this page is about d638dbd3.

**Showed.** The first of three hosts was killed during step 1, which read a table. Somebody edited that, and step 2 read it. The others exited 0. Without the loss, the job stops and names the file.

**Found by.** An independent test of histories under faults.

**Cause.** Only the first host records [what the job has read](python-edit-between-steps.md), as it comes to a step. A script that took its place there had passed that point as a follower, and had dropped what it had read itself.

**Fix.** A follower keeps what it has read between steps. When it takes over, it adds all that to the record, with the finished steps' tables, before the next step begins.

A second test found that the successor then forgot the files that the latest step had made, since it added its last stretch twice. It now adds that once.

**Was open** for a file that tasks have [appended to or written twice](../commands/used-made-file-rewritten.md), in the very step in which the first host was lost. Only that host records what such a step has left. No fix has been tried.

**Test.** `python/tests/test_successor.py`. Its last is expected to fail.

**Cost.** Each host keeps an entry for each file that its script has read, and a successor goes through each finished step once.
