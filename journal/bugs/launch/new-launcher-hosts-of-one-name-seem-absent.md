# `--overwrite` gave the earlier output, if a launcher's hosts had one name and one had been lost

**Showed.** Three MPICH ranks were three hosts with one host name, and one was killed. The same command with `--overwrite`
then waited for `--start-wait`, and exited 0 with a warning, without running the job again.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The log names the hosts that a job has lacked. Each host found its name there, took itself for a late host of
the run that had finished, and waited for another to start the job again.

**Fix.** If every host that met seems to be missing, the names say nothing, as was already so under `--hosts`.

**Test.** `launchers::nor_does_a_lost_host_whose_name_they_share`.

**Cost.** None.
