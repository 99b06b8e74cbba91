# Under MPICH, a `print` in one rank failed the next rank of that host

**Showed.** `/dev/fd/15 cannot be compared`, in a script that read no pipe.

**Found by.** An independent test of the clients.

**Cause.** That launcher leaves each rank the pipes of the earlier ones. Its own reading of them passed for the script's.

**Fix.** Under such a launcher, a live pipe counts only if it is the standard input, or if an argument names it.

**Test.** `test_a_pipe_that_the_launcher_reads_is_none_of_its_inputs` in `python/tests/test_script_inputs.py`.

**Cost.** None.
