# When the caller should doubt

A review of 40ce9da found three ways in which the built-in caller was wrong and gave no sign of it. All reads
here are ART's, at 30x unless noted. The settings were chosen on these same sets.

## Libraries without proper pairs
A read whose mate is astray has its mapping quality cut to 15, and any record with an MQ under 20 was filtered. So
outward pairs, a second read of Ns or 12 kb inserts left no PASS call. Now the cut is not made while most of
a task's pairs so far are improper: 292 of 292 variants pass. The count is over the whole task and not one batch,
because a BAM file's improper pairs come together. Teaching the aligner other orientations would place reads
better in repeats, but would do nothing for a failed read, and was not built.

## Tandem duplications
Homozygous duplications of 100 to 250 bases were `0/1` half the time. Heterozygous ones were also `1/1` a third
of the time, which nobody had noticed. There were four causes.

1. Mates from the two copies seem to overlap. Merged, they look like one read that crosses a single copy. They are
   now also laid on the haplotype apart. The overlap follows from where the strand turns, so it costs no bytes.
2. A duplicated haplotype explains every read of the reference too, so two copies always fitted best. Each copy now
   pays for the reads that it foretells, and a read that fits both copies counts twice.
3. A SNP in the first copy could not be spelt, and came out as a false heterozygous SNP.
4. Two spellings of one duplication made each other's reads unclear, so the allele was dropped.

On 596 duplications of 30 to 300 bases in chromosome 20, of which 325 are of 100 to 250:

| | Of those, `1/1` called `0/1` | `0/1` called `1/1` | Of all, wrong at GQ 20 or more | Missed |
| --- | --- | --- | --- | --- |
| 40ce9da | 86 | 47 | 161 | 15 |
| Causes 1 and 2, expecting all the further reads | 57 | 0 | 29 | 16 |
| Expecting 80% of them | 17 | 15 | 12 | 15 |
| Expecting 60% | 5 | 46 | 20 | 15 |
| **All four, 67%, and the odds between one copy and two halved** | 2 | 27 | 0 | 1 |

With 80% the errors are fewest and even. We chose the lean, since a missed homozygote hides a recessive disease, and
GQ is right either way: below 10 it foretells 48 errors and there are 38. With one base changed in the copy, none of
592 is wrong at GQ 20, against 136. With 100-base reads from 250-base fragments 3 are, against 205, but most
heterozygotes of over 250 bases are then `1/1`. At 10x a fifth of the genotypes are wrong, all with a GQ under 20. The
lengths of the fragments that span a duplication would tell more, but the caller is not given them.

A wrong turn: an inexact copy was made 30 dB less likely, but that prior was taken out again with the site's own. One
duplication was then called twice, two bases apart.

## Lost reads
Where one chromosome's reads are not placed, the other's all agree. The caller now looks for the signs that lost reads
leave (`pileup/shadows.rs`), and the evidence keeps the doubtful stretches, for 0.1% more bytes. Counting their reads
as unsure would have needed no new format, but 30 unsure reads still give a GQ of 31.

The table has the true SNPs that lie in gVCF blocks with a GQ of 50 or more, with the aligner of 40ce9da. HLA is 24
pairs of real haplotypes of HLA-A and DRB1, with 16,854 SNPs. The next two have blocks of 3 kb in which one haplotype
is that far from the reference, at 40x. The last two are the price: the share of covered bases with a GQ under 20.

| | HLA | 15% | 25% | Real NA12878 | 5% chimeras |
| --- | --- | --- | --- | --- | --- |
| 40ce9da | 882 | 2,521 | 12,046 | 0.01% | |
| All signs, weighing a third of the depth | 9 | 7 | 8 | 0.37% | 3.6% |
| Without clips | 64 | 480 | 33 | 0.07% | 0.4% |
| Without lost mates | 9 | 18 | 403 | 0.01% | 0.1% |
| Without reads of many mismatches | 187 | 1,117 | 21 | 0.37% | 3.6% |
| Without following dips in depth | 54 | 92 | 7,000 | 0.37% | 3.2% |
| **All signs, weighing half the depth** | 19 | 16 | 13 | 0.05% | 0.4% |

A dip alone raises no doubt, since an exome's depth is all dips. Nor is the threshold raised where a region has many
signs, since all of a region may be divergent. A dip is not followed into the next region of 64 kb. The errors of
`bench/accuracy`'s ordinary sets did not change, and all this costs a campaign 1% to 4% more CPU time.

## Not mended: the qualities of indels at 6x
On four people and 20 Mb with stutter, 17 indel records with a QUAL from 15 to 30 are false where 3 are foretold. Some
are slips that several samples share, and some are true variants spelt wrongly in tangled repeats. Every remedy that we
tried traded errors for calibration, so none was kept. `QUAL` has since been [fitted apart from the genotypes](bugs/calls/qual-too-hopeful.md).

| Likelihoods in repeats that slip | False, and foretold | Indel errors at 6x | At 30x |
| --- | --- | --- | --- |
| **As they are** | 17 and 3.1 | 2,687 | 72 |
| Times 0.85 | 13 and 3.5 | 2,718 | 76 |
| Times 0.75 | 9 and 3.5 | 2,743 | 93 |
| Times 0.6, beyond 12 dB | 9 and 3.7 | 2,730 | 77 |
