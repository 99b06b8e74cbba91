# A step began while another host's script was writing its file

**Showed.** On three hosts, with no fault, the first took 5 s to write a table under `if job.is_first_host:`. The others ran the next step on half of it, or on the last round's, and exited 0.

**Found by.** A tester of the clients. [Its relative](new-python-late-host-writes-an-old-round.md) is of files that every host writes.

**Cause.** A later step waits 2 s for the hosts, so that it can do without a lost one.

**Fix.** The first host's script shows life, and the step that it has reached (`_first_host`). Once a script has asked `is_first_host`, it waits for that. If the first host is lost, the others go on,
but a function fails if it uses a file that that host has been seen to write at a line which it has now missed. On a resume, they take its word on whether its files have changed.

A tester broke the first fix. Its sign came from a thread, which fell silent in a long call into C, went on while the engine hung, and disturbed the watch on the script's files. It now comes from a process,
and counts for only 30 s while the script is in logstep's own code. The first host also told only of the files that it had written in that launch, and a function failed for merely naming their folder.
Nor does a host's own pause count as the first's silence now, and all fail if the first host's own code has. A second tester found that process killed by a scheduler's signal, and waited for by `os.wait()`. It now ignores those, and is no child.
Outside a `with` block there is no sign, and that tester had the others begin a second job too soon. They now fail if the script has asked there, and the first host does not come within `start_wait`.

**Open.** A lost first host's file is not known if a program writes it, or if no launch has reached that line. An older version is then used. To stop whenever that host is lost would stop every script that only prints there.

**Test.** `python/tests/test_script_files.py`. Expected to fail: `test_nor_what_it_would_have_written_at_a_line_that_it_has_never_reached`. The same wait keeps the other ranks of one host from giving up on a first rank that is busy for five minutes.

**Cost.** The first host has one more process, which writes a small file twice a second. A script that asks `is_first_host` waits for it, and for 10 s more if it is lost, or for `start_wait` if it never starts.
A job whose steps read what a lost first host writes has to be resumed.
