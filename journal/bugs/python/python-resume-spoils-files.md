# A Python resume or rerun emptied results, or read a later round's files

**Showed.** Tasks wrote chunks, and the script merged and removed them. After a resume, or a second run of the finished script, the merged file had 0 rows of 12.
A script that summed files which each round rewrites gave 28, 28 and 36 for 12, 24 and 36. With `overwrite=True`, an edited step was redone on a file that a later step had rewritten, and gave 221 for 21. All exited 0.

**Found by.** An independent test of the clients.

**Cause.** A saved step was reused if the job itself had changed its files. The script's code after it then ran again on what was left. Only a damaged step was checked before it was redone.

**Fix.** The lead records what its script needs between steps, and [a resume checks all of that](../../python-script-files.md#resumes) at the `with`. With `overwrite=True` the job begins again, if its tasks would make the files anew.
A step after the first is not redone once the job has changed what it read, or what earlier tasks left for it.
A script that is told to stop no longer removes its tasks' files in a `finally`. If it removes them after an error, the resume is refused.

**Test.** `python/tests/test_against_plain_python.py` and `test_script_files.py`.

**Cost.** Such scripts cannot resume, and nor can one that appends to a log by hand, unless it names that in `assume_unchanged`.
The watcher looks once more at each path that the script uses, sums files of up to 64 KiB, and appends a line before each change.
