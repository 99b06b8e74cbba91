# Tasks that listed `/tmp` saw two versions of it

**Showed.** A batch script stages `/tmp/a.fq`, and the mapper runs `cat /tmp/*.fq`. The next allocation stages `/tmp/b.fq` too. The resume exited with 0, and only its own tasks had read both.
So could `ls /tmp | wc -l` give each task another number. The same held for `/var/tmp`, `/dev/shm` and the host's `$TMPDIR`.

**Cause.** Every program of the host makes names there, so that listing was not compared. Tasks list it harmlessly too, as by `rm /tmp/mine$$.*`, and no call shows the pattern.

| Option | Result |
| --- | --- |
| Compare the whole listing, as for any folder | Right, but two hosts never agree. Any tool that clears up by a pattern would fail on a cluster. Not built. |
| Guess the pattern, and compare the names that fit it | Built, and deleted. It took 500 lines: a parser of the shell's text, a search of its memory, a search of Python's modules for `glob`, and two lists of temporary names. Three independent tests each found a way round it. A task that counted names on those lists still saw two versions, and Python's `glob` was refused if the account added any file. |
| A `/tmp` of the task's own, in a mount namespace | Without root that takes a user namespace, which many sites forbid, and in which other accounts' files have no owner. Staged files would each need a mount. Not built. |
| **Give every task the listing that the job began with** | Chosen. |

**Fix.** The contract says that a task sees one version, and the job's variables already work so. The planner lists those folders. The tracer answers a task's `getdents` from that listing, with the task's own names and host paths as they are now.
The call becomes an `lseek`, so the descriptor still holds the position. Each attempt reports what it was shown, and that is compared like any listing, so a host that lacks the record cannot mix two.
Files are still opened by name, and are compared as before. A listed name that has gone fails whoever needs it.

A resume keeps the listing if saved work has used it. A new file is then dealt with as a changed variable is. If tasks have read a listed file with the same ending, the resume is refused.
Any other of this account's gets a warning, and `--overwrite` begins again with it. That check can only refuse: one version is seen either way.

Independent tests then found two faults. A launch that listed anew took in what the job's own killed attempts had left, so names with one of its notes are now left out.
And `find /tmp -maxdepth 1` failed on any listed folder that had gone, since it looks at each. The thread that has listed such a folder now finds one there, in which nothing can be opened.
Nothing is known of the listings of tasks that d638dbd3 has saved, and an independent test mixed two that way. So each later launch of such work carries a mark for those folders, and a task that lists one fails until the user vouches for it.
`upgrades::recent::no_task_lists_tmp_beside_those_of_d638dbd3_without_the_users_word` shows that.

**Cost.** The planner lists three to five folders in each launch, and writes one file. A task cannot wait for a name there by a pattern, without `--host-path`. Hosts must stage their files under the same names, as they had to before.

**Tests.** In `used_files`, from `a_resume_notices_a_new_file_in_tmp_like_one_that_tasks_have_listed_and_read` to `other_names_in_tmp_bar_no_resume`.
