# A chromosome's own reads were dropped as foreign

**Showed.** A heterozygous deletion of 50 to 120 bases whose ends are `GT` and `AG` gets no record, and nor does a SNP between two replaced blocks of one chromosome. Of 25 of each, 1 and 2 were lost at an even 30x.
Where two loci in seven were 1.6 times as deep as the rest, 4 and 8 were. d638dbd3 lost none.

**Found by.** [An independent test](../../independent-check.md#a-test-of-the-changes-to-the-calls).

**Cause.** Reads [counted as foreign](../../reads-that-mislead.md) if the others had 60% to 72% of the usual depth without them, at two or three positions. One chromosome reaches that by chance, or where the library is deep.

**Fix.** The whole stretch that the reads pass over is [weighed against its flanks](../../reads-that-mislead.md#weighing-the-shape-and-the-depth), and a chromosome that comes back to the reference gets the benefit of the doubt. Where reads are dropped on weak evidence, no `0/0` is confident.

**Tests.** `foreign::a_deletion_with_an_introns_ends_is_called_where_both_chromosomes_are_deep` and `foreign::what_lies_between_two_replaced_blocks_is_called_however_deep_the_place`.
