# A sample that was left out of one run comes back with superseded evidence

**Showed.** A release had corrected a sample, whose FASTQ was archived. One `--overwrite` lacked its row, and the next had it again. That took the old batch's evidence, and exited 0. The right evidence lay in `OUT.replaced-*`, which the usual warning named.

**Found by.** An independent test of the fixes, at 6bf1aa77.

**Cause.** Kept folders are not among the candidates of the choice.

**Open.** Not tried. They cannot simply count as rivals: after a correction, the kept folder is the wrong one, and every later run would be refused. Adding that folder to `--reuse` has it weighed.

**Test.** Expected to fail: `known_issues::campaigns::a_sample_that_was_left_out_of_one_run_is_held_against_its_kept_folder`.
