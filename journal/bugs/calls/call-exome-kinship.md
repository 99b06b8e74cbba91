# A true trio of exomes was called unrelated

**Showed.** A child had a kinship of about 0.1 with each parent, and one person's genome and exome had -0.84.

**Found by.** An independent test of 0.2.0.

**Cause.** A linear sketch of the genotypes took a site without reads for `0/0`.

**Fix.** [Samples are compared exactly, on windows that both cover](../../kinship.md#only-where-both-have-reads). It needs no new evidence.

**Test.** `kinship::a_genome_and_exomes_of_two_kits_are_compared_where_both_have_reads`.

**Cost.** A fingerprint takes up to about 300 KB, where it took 12.
