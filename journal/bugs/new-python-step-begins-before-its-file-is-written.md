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
Now the sign lasts until that host's next job or its exit, and the others watch those of earlier jobs too. Only if there is none, as before the first job, do they fail after `start_wait`.

A lost first host's file was not known if a program writes it, or if no launch had reached that line. The others now take the names in the code under the `if`, in its variables and in the functions that it calls, apart from what is only printed or read (`_guards`).

**Open.** An older version is still used if that code does not name the file, or if the answer was kept in a variable. No fix is possible in general. Take two scripts that run a tool there, and lose that host before it does.
In one the tool writes a file that the step reads, and the job must stop. In the other it draws a plot, and the job must go on. The other hosts see the same, and may not run the tool to find out: it is to run once.

**Test.** `python/tests/test_script_files.py`. Expected to fail: the last case of `test_nor_what_it_would_have_written_at_a_line_that_it_has_never_reached`. The same wait keeps the other ranks of one host from giving up on a first rank that is busy for five minutes.

**Cost.** The first host has one more process, which writes a small file twice a second. A script that asks `is_first_host` waits for it, and for 10 s more if it is lost, or for `start_wait` if it never starts.
A job whose steps read what a lost first host writes has to be resumed. So has one in which that host would only have handed the file to other code, at a line that it has never passed or that starts a program.
