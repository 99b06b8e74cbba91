# A chromosome's own reads may be dropped as foreign

**Showed.** A heterozygous deletion of 50 to 120 bases whose ends are `GT` and `AG` gets no record, and nor does a SNP between two replaced blocks of one chromosome. Of 25 of each, 1 and 2 were lost at an even 30x.
Where two loci in seven were 1.6 times as deep as the rest, 4 and 8 were. d638dbd3 lost none.

**Found by.** [An independent test](../independent-check.md#a-test-of-the-changes-to-the-calls).

**Cause.** Reads [count as foreign](../reads-that-mislead.md) if the others have 60% to 72% of the usual depth without them (`pile/foreign.rs`). One chromosome reaches that by chance, or where the library is deep.

**Open.** The usual depth is that of the whole pile. That of the flanks would mend the deep places, but not chance. It has not been tried.

**Test.** `foreign::a_deletion_with_an_introns_ends_is_called_where_both_chromosomes_are_deep` is expected to fail.
