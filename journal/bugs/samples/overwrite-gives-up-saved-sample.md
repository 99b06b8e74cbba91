# `--overwrite` put superseded evidence in the place of a corrected sample

**Showed.** A release had corrected a sample, whose FASTQ was then archived. After a new name for it, a loss of its saved work, or `mv release shipped`, `--overwrite` took the old batch's evidence, and exited 0.
The same guard refused `--reuse DIR/NAME` for a partly purged sample, though that was its own work.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** The guard found a sample by its name, and only while its work was saved. It could not tell what evidence was made from.

**Fix.** It also finds a sample by its rows, and covers any listing whose files are all gone (`planning/lost_inputs`). Evidence may take their place if it was made from all of them (`Job::is_made_from`).

That also holds for a sample that the moved output had from its own predecessor.
To go back to older evidence, the user vouches for that evidence's folder. At first it was the reads' folder, which also vouches for a new name, and so let both pass.

**Test.** `superseded::a_saved_sample_is_not_given_up_for_a_new_name` and the four after it, and the last two of `kept_folders.rs`.

**Cost.** Where no work is left, going back to older evidence takes `--assume-unchanged`. A saved sample whose reads are gone is renamed only once the job has finished.
