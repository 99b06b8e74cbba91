# Merged mates put an amplicon's alleles on different strands

**Showed.** At 300x, true heterozygotes beside an indel were filtered as `StrandBias`, or had no record, though both strands had read them.

**Found by.** A tester of `call`.

**Cause.** In the mates' overlap, the strand of the first read counts. But the overlap was that of the alignments, which an indel or a clip moves for one allele only.
And mates that stayed apart counted as forward there. All of an amplicon's pairs are alike, so nothing evened that out.

**Fix.** The strand turns where the first read would end without gaps or clips, reckoned from where the sequencer began it. That is the same for all alleles
(`reach` in `read/fragment.rs`).

| Amplicons of about 220 bases, 300x | `StrandBias` before | after | SNPs missed before | after |
| --- | --- | --- | --- | --- |
| 700 around HG001's indels | 5 | 0 | 11 | 0 |
| 300 with clusters of variants | 94 | 2 | 76 | 5 |
| 300 with tandem duplications | 71 | 0 | 84 | 13 |

An indel so near an amplicon's end that the read's start is clipped still moves the turn by its length.

**A second fix.** Where only one allele's mates stayed apart, as in a repeat, its whole overlap counted as forward. Turning all such mates' strands is in the table, and was taken out again, since it
[let one strand's misreadings pass](new-call-mates-merged-wrongly.md). Now they turn only if no two good bases of theirs differ, and a poor base that the other mate contradicts is doubted (`corroborate` in `read/mates.rs`).
Of 300 SNPs in repeats in amplicons, none is lost, where 22 were.
Of 150 beside an indel, one failed `LowQD`: 249 reads were of one strand, and a single read of the reference on the other made the SNP seem an artefact. Under five reads no longer do that to a deep pile.

**Test.** `amplicons::an_indel_does_not_put_the_alleles_on_different_strands`, and `mates_that_stay_apart_do_not_put_the_alleles_on_different_strands`.

**Cost.** Beside an indel, a few bases count for the other mate's strand. Under `--cram`, a few more pairs cross the shuffle in both forms. Mates that cannot be merged are compared twice.
