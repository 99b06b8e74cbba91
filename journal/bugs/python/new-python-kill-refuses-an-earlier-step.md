# After a kill, a later step's last file got an earlier step refused

**Showed.** Two steps went over the same folders, and the second ran `gzip -k` in each. After `kill -9`, step 1 was refused for a file that had appeared in the last second.

**Found by.** A tester of the clients.

**Cause.** Such a file was excused only in a folder in which the job's programs were known to write, and each sample's folder was judged alone.

**Fix.** For a saved step, it is enough that the next one runs programs or writes files.

**Test.** `test_a_kill_does_not_make_a_later_steps_last_files_inputs_of_an_earlier_one` in `python/tests/test_resumes.py`.

**Cost.** In more cases, a file that someone adds [within 10 s of a kill](new-python-who-wrote-a-file.md) passes for output, with a warning.
