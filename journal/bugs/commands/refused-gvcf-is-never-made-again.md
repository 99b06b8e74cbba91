# A cut gVCF was refused for ever

**Showed.** Storage was full for a moment, and the command of `--gvcf-from` left a cut file with status 0. The job refused that file, and so did each retry, resume and `--overwrite`, without running the command again.

**Found by.** An independent test.

**Cause.** Results go on the shelf before the gVCF is read, and nothing took them off.

**Fix.** Results whose gVCF is refused leave the shelf. If they are an earlier output's, the job leaves a sign in its scratch folder, and passes them over.

**Test.** `each::a_command_whose_gvcf_was_cut_is_run_again`.

**Cost.** A command that always writes an unfit gVCF is run for each of its sample's attempts.
