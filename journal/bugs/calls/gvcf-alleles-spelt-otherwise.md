# A gVCF's complex allele gave other records than its reads

**Showed.** One person was `1/1` from reads and `0/0` from freebayes' gVCF of them, and the reverse three bases on. A real trio had 17 false de novo variants in 300 kb.

**Found by.** An independent test.

**Cause.** The importer had an aligner of its own, which put a gap last where the caller puts it first.

**Fix.** It uses the caller's `Event::all` and `Event::as_records`. Its own is left only for an allele that those cannot take: one of over 2,500 bases, or with an `N`.

**Test.** `gvcf_input::drawn_people_have_their_own_records_counts_and_pgen_whichever_caller_has_written_them`.

**What the first fix broke.** An independent test found that an indel whose repeat follows an `N` was not left-aligned at all, since the caller anchors none there. It is now anchored on the `N`, as before.
A review found that 3 of 2,971 drawn alleles spelt another haplotype: a deletion was moved over a SNP of its own. That SNP now goes behind the deletion. `import::tests::the_atoms_of_any_allele_make_its_haplotype` checks the final records again.

**Cost.** In those few alleles the SNP may lie elsewhere than it would from reads.
