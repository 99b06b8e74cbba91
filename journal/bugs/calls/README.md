# Reads, references and calls

- [Accuracy fell between 0.1.0 and 0.2.0](call-accuracy-fell.md)
- [Variants vanished under ALT contigs that logstep did not know](call-alt-contigs-unknown.md)
- [Parts of a replaced stretch failed `StrandBias` in an amplicon](call-amplicon-replacement-half-filtered.md)
- [`--caller bcftools` dropped improper pairs, and counted some mates twice](call-bcftools-loses-and-doubles-reads.md)
- [`--cnv` gave a patient another patient's event](call-cnv-of-another-patient.md)
- [A reused CRAM may list the reads of one position in another order than a fresh one](call-cram-ties-follow-the-lanes.md)
- [A lane that was cut short was taken for whole](call-cut-lane-taken-for-whole.md)
- [Long duplications were filtered however deep the pile](call-deep-duplications-filtered.md)
- [Heteroplasmy of 2% to 3% was not always listed](call-deep-heteroplasmy-not-listed.md)
- [Duplicates counted in `DP` and `AD`](call-duplicates-counted-in-depth.md)
- [A true trio of exomes was called unrelated](call-exome-kinship.md)
- [At 6x, `GQ` was too hopeful](call-gq-too-hopeful.md)
- [The end of an amplicon's insertion passed as SNPs](call-guessed-insertion-passes-as-snps.md)
- [The guide's `bcftools csq` command hid heterozygous stop codons](call-guides-csq-drops-heterozygotes.md)
- [A gVCF had `N` for `REF` in Y's pseudo-autosomal regions](call-gvcf-ref-masked.md)
- [Interleaved mates were taken for single reads](call-interleaved-file-accepted.md)
- [Lines of a pedigree or a BED file were dropped in silence](call-lines-dropped-in-silence.md)
- [Long amplicons and second libraries lost their variants](call-long-inserts-improper.md)
- [One lane was taken for two patients, if its path was spelt in two ways](call-one-lane-under-two-patients.md)
- [Calls depended on the order of the reads](call-order-of-reads.md)
- [Phase flipped at a region's border](call-phase-flips-at-a-border.md)
- [`call` refuses its own CRAM file if two lanes had the same read names](call-refuses-its-own-cram.md)
- [Insertions from 70 bases were filtered, though reads spanned them](call-spanned-insertion-filtered.md)
- [A duplicate's supplementary record lacked the flag](call-supplementary-duplicate-unflagged.md)
- [A top-up of a CRAM file counted as another library](call-top-up-of-a-cram-splits-its-library.md)
- [A chromosome's own reads were dropped as foreign](call-true-variants-taken-for-foreign.md)
- [With two mitochondria, variants were called twice](call-two-mitochondria.md)
- [Slices of a damaged gzip file stayed saved after it was restored](calls-02-repaired-gzip-keeps-damage.md)
- [A shallow pile beside a deep one lost its reads](calls-03-thinning-starves-neighbour.md)
- [Slips in a sheet or a BED file dropped rows in silence](calls-04-sheet-and-bed-lose-rows.md)
- [One long read made a sample's CRAM unreadable](calls-05-cram-unreadable-after-long-span.md)
- [The aligner could loop for ever](calls-06-aligner-endless-loop.md)
- [Many contigs broke `--memory`](calls-10-many-contigs-memory.md)
- [A BAM with two primary records for a mate is not always refused](calls-11-bam-mate-twice.md)
- [An indel beside another gap was not left-aligned](calls-12-indel-not-left-aligned.md)
- [The commonest mitochondrial allele was not the genotype](commonest-mitochondrial-indel.md)
- [A CRAM without M5 was decoded with the wrong reference](cram-without-m5-gets-other-reference.md)
- [Rows of genes, and unique sequence between arrays, were given up as satellite](genes-taken-for-satellite.md)
- [The guide's plink2 loop lost a shard](guide-plink-loop-drops-a-shard.md)
- [A gVCF's complex allele gave other records than its reads](gvcf-alleles-spelt-otherwise.md)
- [A gVCF's sample had too many copies under its deletions, and a woman on Y](gvcf-copies-under-deletions.md)
- [A deep gVCF lost its allele balance](gvcf-deep-counts-cut.md)
- [A gVCF's `FT`, `LEN`, `LAA` and `PGT` were passed over](gvcf-fields-passed-over.md)
- [`--gvcf-from` found no unreliable regions in our own gVCFs](gvcf-from-finds-no-unreliable-regions.md)
- [A cohort of our own gVCFs passed calls near spliced copies](gvcf-own-passes-contested-calls.md)
- [A gVCF without genotypes was taken, and one with an odd genotype refused](gvcf-without-genotypes.md)
- [The advice for a damaged index discarded a campaign](index-changes-its-kind.md)
- [A masked reference that kept its date was called against the old index](index-misses-an-edited-reference.md)
- [`--keep-alignments` lost the pseudo-autosomal variants if Y was not masked](kept-alignments-lose-the-par.md)
- [From 150x, false heterozygotes of a missing paralogue passed](large-inputs-01-no-mask-in-deep-samples.md)
- [From 250x, homozygous long duplications were called heterozygous](large-inputs-03-deep-duplications-heterozygous.md)
- [One failed look at the list of ALT contigs lost their calls](large-inputs-04-alt-list-missed.md)
- [Under `--cram`, one row cost every sample's saved work](large-inputs-05-cram-row-costs-every-sample.md)
- [Patterns paired the wrong files if an R1 and an R2 were both missing](large-inputs-07-patterns-pair-wrong-files.md)
- [`logstep index` passed an edited reference, and a truncated one](large-inputs-08-reference-edit-unnoticed.md)
- [Another sample's true SNP became a false one](neighbours-snp-becomes-a-false-one.md)
- [An insertion is lost if both mates of an amplicon are clipped at it](new-call-amplicon-insertion-lost.md)
- [Merged mates put an amplicon's alleles on different strands](new-call-amplicon-strands-made-up.md)
- [A CRAM file forgets the libraries of the BAM file that it was made from](new-call-cram-forgets-libraries.md)
- [`--cram` took about 7 MiB a thread outside `--memory`](new-call-cram-memory-of-each-thread.md)
- [A sheet was not read as meant: a link that leads nowhere, and a row behind `#`](new-call-dead-link-and-comment-in-a-sheet.md)
- [A deep haploid genotype with mixed reads was decided by the prior](new-call-deep-haploid-genotype-by-prior.md)
- [At 300x, true homozygotes were filtered as `StrandBias`](new-call-deep-homozygotes-fail-strand-bias.md)
- [A duplication beside a long deletion was called as a cluster of false variants](new-call-duplication-beside-deletion.md)
- [A deep duplication was called at twice its length, or not at all](new-call-duplication-called-twice.md)
- [A file that is listed twice by way of a link may pass unnoticed](new-call-file-listed-twice-through-link.md)
- [A repeat that had grown by about 30 bases was called too short](new-call-grown-repeat-wrong-length.md)
- [The rules against strays lost true heterozygotes](new-call-grown-repeats-lost-in-deep-piles.md)
- [A homozygous duplication with a SNP in one copy is called at twice its length](new-call-homozygous-duplication-doubled.md)
- [A hot spot with stray reads has its true homozygotes masked](new-call-hot-spot-with-strays-masked.md)
- [An indel at the mitochondrion's origin was missed, or spelt as SNPs](new-call-indel-at-the-origin.md)
- [Joined CRAM files that store no read names are refused](new-call-joined-cram-without-names.md)
- [A long deletion's share of `AD` is too low, and a heteroplasmic one may be lost](new-call-long-deletion-share-too-low.md)
- [Repeats of long units that had grown were lost, or got a wrong length](new-call-long-units-miscounted.md)
- [A region with many copies that the reference lacks was not masked](new-call-many-copies-not-masked.md)
- [The fixes for amplicons gave false calls](new-call-mates-merged-wrongly.md)
- [A mitochondrial SNP under the commoner molecule's deletion has no record](new-call-minor-allele-under-a-deletion.md)
- [At 300x, one slipped read could hide a true SNP](new-call-one-slipped-read-hides-a-snp.md)
- [With an unmasked Y, a variant near the pseudo-autosomal boundary is called on Y too](new-call-par-edge-called-twice.md)
- [Some reads that overhung the reference's first base were not mapped](new-call-reads-lost-at-the-first-base.md)
- [A site had no record if two alleles explained its reads about as well](new-call-rival-alleles-hide-a-site.md)
- [True heterozygotes were taken for strays, because their reads counted for no allele](new-call-shares-of-clear-reads.md)
- [A SNP within a long duplication may be lost](new-call-snp-within-a-long-duplication.md)
- [In short repeats, a few strays made a deep homozygote heterozygous](new-call-strays-in-short-repeats.md)
- [Reads from elsewhere make false heterozygotes more surely at 300x than at 30x](new-call-strays-pass-at-300x.md)
- [Two further copies of a stretch are called as one](new-call-triplication-called-as-duplication.md)
- [`--keep-duplicates` counts a lane twice if it comes again in another order](new-call-twin-lanes-in-another-order.md)
- [Every human sample has a deletion of the `N` at chrM:3107](new-call-unknown-base-deleted.md)
- [One badly overrated quality made heterozygotes homozygous](new-call-usual-quality-of-a-bad-bin.md)
- [`--cnv` filtered deletions between repeats, and whole chromosomes](losses-between-repeats-filtered.md)
- [Ordinary people's sequence was taken for spliced copies and microbes](ordinary-sequence-taken-for-copies.md)
- [Others' spliced copies filtered a carrier who had none](others-copies-filter-a-carrier.md)
- [A spliced copy made a sure heterozygote of a homozygote](copy-makes-a-homozygote-heterozygous.md)
- [`--ped` misread a `.psam` file without families](ped-misreads-psam.md)
- [plink2 misread or refused the sites](plink2-misreads-the-sites.md)
- [True SNPs beside a run were taken for fading](snps-beside-runs-taken-for-fading.md)
- [At 6x, `QUAL` was too hopeful](qual-too-hopeful.md)
- [An example's order, quoted pedigrees, and a dead link under `verify`](three-small-faults-of-inputs.md)
- [`simulate`, `demo` and `index` replaced the user's files](tools-replace-the-users-files.md)
- [One person's third copy filtered their own variants, and their relatives'](trisomy-filters-relatives.md)
- [Lanes and a BAM file of the same reads counted twice](lanes-and-their-bam-count-twice.md)
- [One usable base ended the check for placeholder qualities](placeholder-qualities-pass-after-cat.md)
- [pysam found few of a CRAM file's unplaced reads](pysam-finds-few-unmapped-reads.md)
- [Many read groups stalled `--cram`](many-read-groups-stall-the-cram.md)
