# An input that was edited between two steps got into the output in both versions

**Showed.** Step 1, or the script, read a table. Somebody edited it during step 2, and step 3 read it. The script exited 0.

**Found by.** An independent test of the clients.

**Cause.** Each step has its own table of files, which was compared only when that step was reused.

**Fix.** The first host keeps the first content that the job has read of each file which the job itself does not change (`python_script/firsts`). A step's leader holds its table against that before it finishes, and the script's own reads are held against those of earlier tasks.
To check all steps before publishing would have failed a job for an edit after a file's last use. And other hosts publish without waiting for the first.

**Test.** The first two of `python/tests/test_whole_job.py`.

**Cost.** Two hosts read each step's table once more, and hold an entry for each input. Listings, absences and Python's sources are still compared only within a step.
