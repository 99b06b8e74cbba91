# An input that was edited between two steps got into the output in both versions

**Showed.** Step 1, or the script, read a table. Somebody edited it during step 2, and step 3 read it. The script exited 0.

**Found by.** An independent test of the clients.

**Cause.** Each step has its own table of files, which was compared only when that step was reused.

**Fix.** The first host keeps the first content that the job has read of each file which the job itself does not change (`python_script/firsts`). A step's leader holds its table against that before it finishes, and the script's own reads are held against those of earlier tasks.
To check all steps before publishing would have failed a job for an edit after a file's last use. And other hosts publish without waiting for the first.

A file counts both by its name and by its path without links, so a link that is pointed elsewhere is found too.

**Open.** Some things are still compared only within a step: listings, absences, files that end in `.py`, and files that the job has itself written. A script may write to the last through a descriptor, unseen, and Python reads its sources again for any warning.

**Test.** The first four of `python/tests/test_whole_job.py`. The last of them is expected to fail.

**Cost.** Two hosts read each step's table once more, and hold an entry for each input.
