# Lines of a pedigree or a BED file were dropped in silence

**Showed.** A father spelt `Dad` for `dad` was not checked, nor was a family with a space in its name. A target of no length, which marks an insertion, kept no record.

**Found by.** An independent test of 0.2.0.

**Cause.** Unknown names were skipped, all white space divided columns, and empty intervals were left out of the set.

**Fix.** Tabs alone divide a line that has them. A warning names whoever is only in the pedigree or only in the sheet, and another counts the parents that the reads could not check.
These are no refusals, since pedigrees often name people who were not sequenced. An empty target stands for the base on each side. A line of `--par` that is no stretch of X or Y gets a warning.

**Test.** `names_may_have_spaces_between_tabs_and_nobody_is_left_out_in_silence`, and `targets::an_interval_of_no_length_keeps_the_insertion_at_its_place`.

**Cost.** None.
