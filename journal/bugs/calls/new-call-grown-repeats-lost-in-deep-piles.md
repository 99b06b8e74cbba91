# The rules against strays lost true heterozygotes

**Showed.** Of 240 indels in tandem repeats of 40 to 135 bases, 10 or 11 that had been right at 100x, 150x or 300x were now wrong, and most had no record.
And where 34 of 240 reads showed a SNP, the gVCF had a block of `0/0` with a `GQ` of 30.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [Those rules](new-call-strays-pass-at-300x.md) took a fifteenth of a pile to start an assembly, but a repeat that is nearly as long as a read clips fewer.
They also expected half of the reads to show each allele, though fewer cross the longer one. And they trusted the homozygote more than a share can warrant.

**Fix.** One read in 25 starts an assembly again, which keeps what the rules had gained. Shares are ignored where most reads show no allele.
Reads that are taken for strays count for at most 10 decibels for `0/0`, as wherever a chromosome may be unseen.

**Test.** `a_long_repeat_that_has_grown_is_found_in_a_deep_pile_though_few_reads_are_clipped`, `shares_count_for_nothing_where_most_reads_show_no_allele`
and `the_reference_is_not_sure_where_an_eighth_of_a_deep_pile_shows_a_variant`.

**Cost.** A few more assemblies in deep piles.
