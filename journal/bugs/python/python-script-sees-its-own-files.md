# The first guard on a script's files missed some cases

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). Tasks' files now lie in the state folder, so a script clears nothing of a saved step, and the put-back is deleted. The cases are the table `CLEARING` in `python/tests/test_script_files.py`. The rest of this page is about d638dbd3.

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

Above the block, the job is not known yet, and nothing shows whether clearing does harm. So the call goes through, but the watcher first gives the file a second name in the state folder (`python_script/cleared`).
If the job then refuses the script, the file is put back, and its step still holds. If the launch is killed first, the next does that.

At first it was put back in any case. An independent test then lost a new file that the script had moved in, and a backup that came back as a hard link.
So a file goes back only where nothing is, only if it has no other name, and only if the script has made, moved or replaced no file there or elsewhere, since a later test got two deliveries mixed. Otherwise the refusal says where it is.
A file that is emptied is copied, if it has up to 1 GiB. To give it a new inode instead let two launches hold one `flock`.

| To know the job above its block | Outcome |
| --- | --- |
| Stop the same command before it clears | Taken out. It refused scripts that go on to remove the state folder too, or to choose `overwrite=True`. |
| A list of jobs in the home folder | Taken out. logstep promises to write only to the output and the state folder, and a check of that failed. |
| **Search for state folders with a note of this script** | Chosen (`python_script/known`). It looks near the cleared path, the working folder, and each word of the code and the command. A wrong guess costs only a link. |

**Was open.** A cleared file is still lost if no word of the script leads near its state folder, if it is emptied and had over 1 GiB, or if storage has no hard links. The resume is then refused.
Nor is one of the script's own put back if the refusal comes only at a step, though the earlier command makes that again.

**No fix is possible** for a script that drops a table in its SQLite database and makes it again, which is refused on a rerun. Up to its first write, it has made the same calls as one that adds its rows a second time, and a refusal must come before that write. To remove the file first works.
  To empty it for the script would lose the rows of other jobs, since those of an array often share one.

**Test.** `python/tests/test_early_clearing.py`, and `test_script_files.py` from `test_a_guarded_result_is_written_though_the_first_host_is_lost_in_it` on. The last of each is expected to fail.

**Cost.** Hosts that have left work to the first exit only when that does. A script that clears a file above its block lists up to 200 folders, and makes a link for each of a job's files. Their room is freed only at the block.
A file that is put back has a new change time, so a large one that tasks have read needs `trust_dates`.
