# `stream` took logstep's own files for input

**Showed.** `--input data --output data/out` was refused, but left its state folder in `data`. The next job on `data` read the secret, and exited 0. An output folder that was given as input
added the lines of its `checksums.tsv`.

**Found by.** A tester of users' jobs.

**Cause.** The walk of an input folder knew only the job's own output and state.

**Fix.** It knows a secret and a list of checksums by their names and their first lines, and refuses their folder, with the remedy.

**Test.** `streaming::the_files_that_logstep_has_made_for_another_job_are_not_taken_for_input`.

**Cost.** An earlier output must be named as `OUT/part-*`.
