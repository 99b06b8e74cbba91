# True heterozygotes were taken for strays, because their reads counted for no allele

**Showed.** At 300x, 26 of 40 SNPs had no record if the other chromosome had a tandem duplication over them, and a fifth of those under its deletion were `1/1`.
A short repeat that had grown by 21 bases had no record in 7 of 12 sets of reads, with an `AD` like 98,7.

**Found by** a tester of `call`.

**Cause.** A read counted for an allele only if it fitted no candidate haplotype of another, even one that had no chance. A deep pile has many such
near-copies, and they resemble the variant and not the reference. [The rule against strays](new-call-strays-pass-at-300x.md) then went by the few reads that were left.

**Fix.** A read that a likely haplotype explains need only tell the likely ones apart (`haplotype/sites.rs`), which also mends `AD`. The rule does not apply
under a long deletion. To count the reads that still show no allele as the rarer allele's was tried too, and [taken out again](new-call-strays-in-short-repeats.md).

**Test.** `a_deep_snp_is_heterozygous_under_the_other_chromosomes_duplication_or_deletion` and `near_copies_that_errors_spell_do_not_hide_a_grown_repeat_in_a_deep_pile`.

**Cost.** Strays that are a fifth of a pile were hidden by the same fault, and now pass like others of that share. That is [2% more errors in HLA at 300x](../../thinning.md#after-a-testers-finds).
