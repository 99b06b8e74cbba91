# A new name directly in `/tmp` mixed a resume

**Shows.** A batch script stages `/tmp/a.fq`, and the mapper runs `cat /tmp/*.fq`. The next allocation stages `/tmp/b.fq` too. The resume exited with 0, and only its own tasks had read both.
The same held for `/var/tmp` and `/dev/shm`.

**Cause.** Every program of the host makes names there, so that listing was not recorded. Tasks list it harmlessly too, as by `rm /tmp/mine$$.*`.

**Options.** To compare the whole listing would stop nearly every resume of such tasks. To compare only what they then read would miss `ls /tmp | wc -l`, and a staged file that has gone.

**Fix.** A listing there is a question: which names fit this pattern? A shell's patterns are all those in its text, if one names the folder, with a wildcard for each expansion. Any other program's is `*`, and so is that of a shell
which uses a name that none of its patterns fits. The fence's notes tell the names that attempts have made, which is what made this possible. Those, other accounts' names and programs' temporary ones count only if the attempt uses them.

At first only words that named the folder counted, and an independent test hid `$P*$E` behind `/tmp/zz*`.
Then a trial found sound jobs stopped by another program's file: `rm $f*`, `grep "[0-9]*"` and `$((2*3))` each stood for `*`. Those no longer count, and a sourced file's patterns now do.
Python lists its script's folder for each `import`. That counts for modules alone, if it has just looked at the folder and none of its code outside the standard library has a word such as `glob` or `listdir`. The first version read only the script, and missed a library's count.
`rm /tmp/mine$$.*; set -- $(cat pattern); echo $#` still mixed a resume, since that pattern is in no text and no call shows it. To refuse every such text with a `$(...)` or a `read` would stop many sound jobs.
But the expanded word is in the shell's memory while it lists, so the patterns found there count too.

**What is left.** A task that only counts such names depends on its host, as one that reads the clock does.
Python's glob of the task's own files counts in full. Its calls are those of any other glob, so to excuse it would bring the mix back.

**Tests.** `used_files::a_resume_notices_a_new_name_in_tmp_that_a_pattern_fits` and `other_names_in_tmp_bar_no_resume`.
