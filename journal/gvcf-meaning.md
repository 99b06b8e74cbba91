# What a gVCF means

## The problem

Independent tests gave the importer what real callers write, and got some twenty wrong answers with status 0. They had two causes: it judged each record by itself, and it spelt alleles by rules of its own.
Its tests had held each rule against a few handwritten records, and never one person against himself in another caller's hand.

## How far one spelling goes

| Option | Verdict |
| --- | --- |
| Break the importer's ties to the left | It mends the case that was shown. The caller also prefers transitions, allows several gaps, and moves a gap past a SNP, so the two would still differ |
| **Spell each allele with the caller's code** | Chosen. An allele gives the same records whatever its padding, and whether or not the sample has other variants nearby |
| Join neighbouring records into haplotypes, and spell those | Not built. Homozygotes could always be joined, and heterozygotes only if phased. In a cohort of one caller that does not phase, the same variant would then have one record in homozygotes and another in heterozygotes. That is worse than [what is left](bugs/open/gvcfs-and-plink2-left-open.md) |

Our own records are taken literally, since they have been spelt once. To align a merged SNP and deletion again might move either.

## The copies at a position

They are counted as a window closes, from the sites and not from the records. By then each deletion is left-aligned, records of one place have been merged, and their order no longer matters.

A homozygote under a heterozygous deletion is how bcftools writes one copy. But left-alignment also lays a deletion over a true homozygote, if that lies earlier in the repeat. So it becomes a heterozygote only where no placing of the deletion spares it. Nor does it under a deletion of few reads, which is how DRAGEN writes a heteroplasmy, or if it has the reads of two chromosomes: the only halving in a real trio's 300 kb [was wrong](bugs/calls/gvcf-copies-under-deletions.md) without that rule.

For a sample that lacks somebody else's deletion, these positions could count:

| Option | Verdict |
| --- | --- |
| The anchor | As it was: `0/0` without a read on any deleted base |
| The reach that reads must cross | Three bases outside a repeat, and reads spill further than that into a deletion that was missed |
| All deleted bases | One poor base in kilobases would cost a sure genotype, and each window would need all later ones |
| **The first 64** | Chosen. The last stage sees one window, so that keeps the falls in sureness just beyond its end |

## The check

`harness/dialects.py` draws ten people on chr1, X and Y, with repeats, overlapping deletions and complex alleles, and writes each as six callers would. It works out the genotypes from the chromosomes, and compares them with plink2's reading of the PGEN and with the sites' counts.
The build before these changes fails it. The dialects follow the callers' published conventions: of the six, only bcftools and freebayes were run.

## Time

A job of one made-up gVCF of 40 Mb, with 3.9 million lines, took 2.43, 1.83 and 2.52 s of user time, against 2.30, 1.93 and 2.37 s before. Those ran in turn, on one thread of a busy machine, in the test profile. Its evidence grew by 1.8%.
