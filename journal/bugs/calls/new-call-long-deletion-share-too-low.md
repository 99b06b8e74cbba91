# A long deletion's share of `AD` is too low, and a heteroplasmic one may be lost

**Showed.** The longer a deletion, the more reads `AD` gives the reference. With 35% of the mitochondria deleted, it was `170,82` at 10 bases, `327,95` at 120 and `618,101` at 280, which reads as 14%.
Heterozygotes of 280 bases at 30x had `46,22` and `47,7`, as in 0.1.0, so a filter on allele balance may drop them.

Of mitochondrial deletions of 100 to 280 bases, 6 of 10 had no record at 6%, 1 of 10 at 10%, and none of 10 at 20%. The gVCF then had a block with a `GQ` of 99 over them.
So it had over a deletion of 4,977 bases in half of the molecules. That is too long to be called, but on an autosome a heterozygous one of 1,000 bases brings the block's `GQ` down to 10.
The status was 0. 0.1.0 has a record for none of these mitochondrial deletions.

**Found by** an independent trial with fresh inputs.

**To make the input.** Take a random `chrM` of 16,569 bases, and a copy with deletions of 60 to 280 bases, 2 kb apart. Draw 600x in pairs of 150 bases from fragments of 350,
with the wanted share from the copy. Call with `--gvcf`.

**Causes.** There were five.

1. A read anywhere in the deleted stretch counted for the reference, and only one across the junction for the deletion. A long insertion was favoured in the same way.
2. Thinning judges a read by the mean depth along it, so it keeps more of the reference's reads, which reach into the shallow stretch. With the first cause mended, 80% still read as 64 to 70%.
3. The haploid genotype was the one that most reads fitted. A deletion of 320 bases in 80% of the molecules had `GT` `0`.
4. Assembly began only where 4% of the reads were clipped on one side. A deletion in 5% clips about 2% at each end.
5. No window holds a deletion of more than about 380 bases, and doubt lowered only the heterozygote's likelihood, which a haploid block does not have.

**Fix.** `AD` and `DP` count the reads that have the site's own base, and that would have stayed at the site's lowest chance. The likelihoods still use all reads, except at a long indel of the mitochondrion,
where they follow those counts. There two clipped reads start an assembly. `pileup/junctions.rs` looks up 12 bases of each mitochondrial clip in the whole circle, and so gives a deletion of any length a record.
The stretch under it is doubtful, and on the mitochondrion doubt now lowers a block's `GQ` to 10.

| True share | 80 bases | 320 | 1,000 | 4,977, between repeats of 13 |
| --- | --- | --- | --- | --- |
| 5% | 234,17 | 239,12 | 213,9 | 172,8 |
| 20% | 197,59 | 205,54 | 200,40 | 163,39 |
| 80% | 46,224 | 44,207 | 72,192 | 54,179 |

Weighting each read by the reads that it stands for would have made counts up, and is wrong for reads that thinning has cut. Merging the spellings of a junction as they arrived
let one read's error name it, so they are merged at the end, commonest first. A word alone would take an adapter or a nuclear copy for a deletion
once in a thousand times, in all its reads at once. So the rest of the clip must fit too, and one read must have 24 bases of the far side.

**Left.** A long deletion with other bases in its place is `Imprecise`, and its record lacks them.
A deletion over the origin can have no record, and only lowers `GQ`. A long tandem duplication's `AD` is no share, since no read speaks for the reference.
At exactly 5%, thinning leaves the longest kind under four reads about once in fifty times.

**Test.** `tests/calls/deletions.rs` of `genomics`.
