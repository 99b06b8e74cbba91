# A gVCF's sample had too many copies under its deletions, and a woman on Y

**Showed.** A base that two deletions had taken was a sure `0/0`. Strelka's haploid SNP opposite a deletion counted twice in the PGEN. A padded deletion made other bases `./.` than a short one. A deletion was `0/0` with no read on its bases. Women's calls on Y gave an allele that no man had an `AF` of 0.55.

**Found by.** An independent test.

**Cause.** Each record was taken by itself, where it was written, and a block spoke for a deletion by its anchor alone. Calls on Y were kept on purpose.

**Fix.** `import/deletions.rs` counts the copies across records, once the deletions are left-aligned. A deletion takes the least sure band of its first 64 bases, and a window keeps those that lie beyond its end. `genotype/stated.rs` gives a woman no Y.

**Test.** `gvcf_input::drawn_people_have_their_own_records_counts_and_pgen_whichever_caller_has_written_them`, and three of deletions in `import::tests`.

**Cost.** More `./.` at deletions that cover a doubtful base. A few bytes in some windows.

**What the first fix broke.** A second independent test found three true genotypes halved:

| Case | Rule now |
| --- | --- |
| A real `1/1` of 32 reads, under a deletion that bcftools had misplaced (`AD` 6,7) | It stays if it has over one and a half times the reads of the other chromosome, or of half the deletion's site if that is more |
| A homoplasmy under a deletion of 2% of the reads. Two such also made the bases `.` | A deletion of under a fifth of the reads, opposite the reference, is not counted |
| A `1/1` indel that left-alignment had moved into a deletion | It stays if its repeat lets it lie after the deletion |

Each has a test in `import::tests`. One copy that has unusually many reads now stays `1/1`, and a haploid call stays haploid under a true deletion of few reads.
