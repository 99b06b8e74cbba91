# A long deletion's share of `AD` is too low, and a heteroplasmic one may be lost

**Showed.** The longer a deletion, the more reads `AD` gives the reference. With 35% of the mitochondria deleted, it was `170,82` at 10 bases, `327,95` at 120 and `618,101` at 280, which reads as 14%.
Heterozygotes of 280 bases at 30x had `46,22` and `47,7`, as in 0.1.0, so a filter on allele balance may drop them.

Of mitochondrial deletions of 100 to 280 bases, 6 of 10 had no record at 6%, 1 of 10 at 10%, and none of 10 at 20%. The gVCF then had a block with a `GQ` of 99 over them.
So it had over a deletion of 4,977 bases in half of the molecules. That is too long to be called, but on an autosome a heterozygous one of 1,000 bases brings the block's `GQ` down to 10.
The status was 0. 0.1.0 has a record for none of these mitochondrial deletions.

**Found by** an independent trial with fresh inputs.

**To make the input.** Take a random `chrM` of 16,569 bases, and a copy with deletions of 60 to 280 bases, 2 kb apart. Draw 600x in pairs of 150 bases from fragments of 350,
with the wanted share from the copy. Call with `--gvcf`.

**Cause.** Not traced. The counts fit this: a read anywhere in the deleted stretch counts for the reference, and only one across the junction for the deletion.

**Open.**

**Test.** None yet.
