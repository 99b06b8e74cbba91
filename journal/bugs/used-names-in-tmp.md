# A new name directly in `/tmp` mixes a resume

**Shows.** A batch script stages `/tmp/a.fq`, and the mapper runs `cat /tmp/*.fq`. The next allocation stages `/tmp/b.fq` too. The resume exits with 0, and only its own tasks have read both.
The same holds for `/var/tmp` and `/dev/shm`. A subfolder's names are compared, and so are those of a `$TMPDIR` or `$SLURM_TMPDIR` that is none of the three.

**Cause.** Every program of the host makes names there, so that listing is not recorded. Tasks list it harmlessly too, as by `rm /tmp/mine$$.*`.

**Open.** To compare the listing would stop nearly every resume of such tasks. To record which names a pattern fits would mend the shell's case, and not `ls /tmp | wc -l`.

**Test.** `known_issues::inputs::a_resume_notices_a_new_name_in_tmp_that_a_pattern_fits` is expected to fail.
