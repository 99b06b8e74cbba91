# `overwrite=True` deleted another job's output

**Showed.** Given the folder of a finished `stream` job, a script replaced it and exited 0.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Any folder with a `checksums.tsv` was the job's, once its state folder had a step.

**Fix.** Before the rename, the state folder records the output's path and the digest of its list. Any other folder is
refused before any work. So is an old output with files of the user's in it, hidden ones too.

**Test.** `test_the_output_of_another_job_and_a_copy_of_its_own_are_not_replaced` in `python/tests/test_safety.py`.

**Cost.** One small file for each output.
