# A step began while another host's script was writing its file

**Showed.** On three hosts, with no fault, the first took 5 s to write a table under `if job.is_first_host:`. The others ran the next step on half of it, or on the last round's, and exited 0.

**Found by.** A tester of the clients. [Its relative](new-python-late-host-writes-an-old-round.md) is of files that every host writes.

**Cause.** A later step waits 2 s for the hosts, so that it can do without a lost one.

**Fix.** The first host's script shows life, and the step that it has reached (`_first_host`). Once a script has asked `is_first_host`, it waits for that. If the first host is lost, the others go on,
but a function fails if it uses a file that that host has been seen to write at a line which it has now missed. On a resume, they take its word on whether its files have changed.

A tester broke the first fix. Its sign came from a thread, which fell silent in a long call into C, went on while the engine hung, and disturbed the watch on the script's files. It now comes from a process,
and counts for only 30 s while the script is in logstep's own code. The first host also told only of the files that it had written in that launch, and a function failed for merely naming their folder.
Nor does a host's own pause count as the first's silence now, and all fail if the first host's own code has. A second tester found that process killed by a scheduler's signal, and waited for by `os.wait()`. It now ignores those, and is no child.

The sign ended with the `with` block, so the others began a second job too soon. To fail if the script had asked outside a block missed work at the end of the block, and stopped a script that only prints there.
Now the sign lasts until that host's next job or its exit, and the others watch those of earlier jobs too. They fail if there is none, as before the first job, or if that host is lost and the script has asked between the jobs, unless it only prints there.
A file that all hosts had once written, and that only the first updates, passed for everybody's. Now it does only if this script has written it after the same line.
A third tester found an `else` that passed for only printing, a file that was noted only at a nested question, and one that all had written before a kept answer. Those are mended.

**What stayed open in 0.1.0.** A lost first host's file is not known if a program or a library in C writes it, or if no launch has seen it written at that line. An older version is then used. So it is if that host's own code raises an `OSError` in the block, which passes for its loss, and if the script has kept the answer, between two jobs or for a file that all hosts have written since they asked.
Since a file is noted at every line that was passed, one that was written only once can also stop the job for nothing. So can a handler that exits on SIGINT or SIGXCPU, or that first removes itself.
An attempt took the names in the code under the `if`, in its variables and in the functions that it calls. It missed `args.model` and names that are put together, took a report's words for 400,000 patterns, failed a job for a message, and kept the script's local variables alive. It was taken out.
To stop whenever that host is lost would stop every script that only writes a summary there.

**Closed.** Every step waits for [the lead](../../python-scripts.md#one-writer). If that is lost, another script takes its place, and does what it would have done.

**Test.** `python/tests/test_lead.py`.

**Cost.** The loss of the first host costs 10 s, and the successor's script may run again from its first line.
