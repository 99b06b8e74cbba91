# A cohort of our own gVCFs passed calls near spliced copies

**Showed.** Four people at 15x passed genotypes from their gVCFs that fail from their reads, and `unreliable.bed` listed no stretch as `PossibleCopy`.

**Found by.** An independent test.

**Cause.** The gVCF has only `GQ` 0 at a contested site, so the cohort did not know whose reads showed the allele. A filtered record would not do, since GenotypeGVCFs ignores FILTER.

**Fix.** Such a site is a block of one base, which has the withheld record and its stretch. The importer hands both to the cohort. Together with [the change to the filters](others-copies-filter-a-carrier.md), no more genotypes pass in six seeds of that case, and `unreliable.bed` has 780 stretches for the reads' 781.

**Test.** `foreign::a_cohort_of_gvcfs_filters_a_copys_differences_as_one_of_reads_does`.

**Cost.** A line of about 200 bytes for each such site. A contested sample without a site is still `./.`, also under `--sites`.

**What the first fix broke.** The record was in INFO, which `bcftools merge` and `+split` hand to every sample. In an independent test a sample without reads got 361 genotypes of another. It is now in `FORMAT/HELD`. The test is `import::tests::a_withheld_record_counts_only_for_its_own_sample`.
