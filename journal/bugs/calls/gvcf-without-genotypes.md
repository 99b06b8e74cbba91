# A gVCF without genotypes was taken, and one with an odd genotype refused

**Showed.** The split of CombineGVCFs' file, which logstep itself advised, gave an empty cohort with status 0. One filtered record of `0/0/0/1` failed a whole job.

**Found by.** An independent test.

**Cause.** Each record was judged alone: `./.` was always fine, and a third allele never.

**Fix.** A polyploid record is `./.`, and counts in `unnamed_genotypes`. The file is refused if over nine tenths of its records are polyploid, or have reads and no genotype (`import/typing.rs`).

**Test.** `import::tests::a_bad_file_is_refused_with_its_cause`, and `a_record_that_fails_for_its_sample_or_is_polyploid_costs_only_itself`.

**Cost.** A polyploid file is refused at its end, and no longer at its first record.
