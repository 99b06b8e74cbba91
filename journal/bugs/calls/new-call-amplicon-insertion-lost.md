# An insertion is lost if both mates of an amplicon are clipped at it

**Showed.** A heterozygous insertion of 30 bases had no record at 10 of 110 places in an amplicon. The same reads found all as single reads.

**Found by.** A tester of `call`.

**Cause.** Mates were merged only at a shift that their alignments suggested. Otherwise the reverse one gave up all that came before the forward one's end, and so its clip.

**Fix.** If the alignments suggest no shift, mates are merged at the only one at which their bases agree, with one gap between their alignments. Mates that
stay apart keep that clip if they share fewer than 12 positions (`read/mates.rs`). Of 300 amplicons with a duplication of 20 to 80 bases, 74 indels are missed, where 166 were.
At first, any distance between the alignments was bridged. That gave false insertions in `hom10` of `bench/accuracy`, so now at most 4 bases are.

Three later changes help longer indels. Under `--keep-duplicates`, a reverse mate with a long clip is not trimmed: for all libraries, that had given `hla` 8% more errors at 300x.
An adapter is cut from anywhere in the clip of an unmerged mate. And a duplication's expected reads are reckoned from the depth beside it, not from the starts there, which had made homozygotes `0/1`.
Of 1,800 simulated amplicons of 170 to 280 bases, at 2x150 and with an indel of 30 to 110, 1,380 have 15 bases of some read beyond the indel. Of those, 101 were missed or wrong and 20 failed `LowQD`. Now it is 42 and 1.

**Mates that barely overlap.** Assembly needed 18 bases beyond an indel in one read. In an amplicon all reads end at one place, so an insertion that ran past it was lost without a trace, from 20 bases on.
Now a contig with which its reads end alike is a *loose end* (`haplotype/loose_ends.rs`). It is finished by 12 bases that occur once nearby, by 6 that go on from the edge, or by an overlap of 8 with the other mates' contig.
Failing that, the bases that were read are called as an insertion, filtered as `Imprecise`. Sheared libraries have no such contigs.
At first, any stack of clips counted. An independent test showed that primers' tails then became insertions and hid SNPs, so the clip must lie between a read's primer and its mate.
So did reads that went dark, whose tails of G all end alike. Those are now cut from a clip as adapters are (`read/adapter.rs`).

These are 2,400 simulated amplicons on chromosome 20, of 170 to 330 bases, 200 deep at 2x150. No threshold was chosen on this seed.

| Of 602 insertions of 20 to 110 bases | Right, and pass | Filtered | Missed | Wrong, and pass |
| --- | --- | --- | --- | --- |
| 0.2.0 | 283 | 77 | 241 | 1 |
| Now | 427 | 173 | 1 | 1 |

The 289 amplicons without a variant have no record.

**What has no fix.** A read that has fewer than six bases of an indel's far side, or of a duplication's second copy, is the same as one with a SNP or two at its end, or with none. If its mate does not reach there, no caller can tell.
Of 905 small indels and runs of SNPs that were put into the last 25 bases of such reads, 110 are missed and 34 called otherwise, where 0.2.0 had 265 and 31. See [the limits](../../../docs/limits.md#calls-from-short-reads).

**Test.** Those of `amplicons` that have `insertion` in their names, the two that use `call_jump`, and two in `read/mates/tests.rs`.

**Cost.** A search of all shifts for each overlapping pair that could not be merged before.
No set of `bench/accuracy --small` changed beyond chance, at 30x or 300x. At 300x, `hla` moves by a tenth whenever 2% of the reads are dropped: over nine such runs it had 5,462 errors before,
and 5,433 after.
