# The first guard on a script's files missed some cases

**Showed.** With status 0:

1. A result under `if job.is_first_host:` after the last step was cut short, once that host was lost.
2. A rerun made one job's result from the chunks of the script's next job.
3. A merged file beside its chunks was merged into itself.
4. A replaced first host woke, and appended its rows again.
5. A script that chose a name or a header by `os.path.exists` of its own file chose otherwise in a resume.

Besides, a resume parted a file from its hard link, and refused `gzip -f`. Another host failed in an exit handler. A step's files were cleared above its `with` block, and only then was the resume refused.

**Found by.** An independent test of that guard.

**Cause.** Other hosts did not wait for the first one's end. A job's history knew only its own steps, and only later stretches' new names. Only a file that was emptied got a new inode.

**Fix.** Cases 1 to 4, the link, `gzip` and the handler. A script that has left work to the first host waits for it at its exit. Once another job has begun, any change of a task's file breaks a need.

Case 5 [has a page of its own](python-script-asks-for-its-own-file.md).

**Open.** Clearing above the block is not prevented, since the job's state folder is not known there. The resume is refused, or with `overwrite=True` the step is done again.
A launch was made to leave a digest of its command in the state folder, by which the same command was stopped before it cleared. That was taken out again: it refused scripts that go on to remove the state folder too, or to choose `overwrite=True`, and nothing shows that in time.

A SQLite database that the script has made is refused on a rerun even if the script drops its tables first. The system calls do not tell that from adding rows. Removing the file helps.
So it is with a table that the script has begun by appending. To empty such a file for the script was considered, but the jobs of an array often share one, and their rows would be lost.

**Test.** `python/tests/test_script_files.py`, from `test_a_guarded_result_is_written_though_the_first_host_is_lost_in_it` on. The last is expected to fail.

**Cost.** Such hosts exit only when the first does.
