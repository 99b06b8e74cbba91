# Reads that mislead: noise, fading and foreign sequence

The rules for exons and lone introns below have since given way to [one model](further-copies.md).

**The problem.** On clean NovaSeq reads at 45x, d638dbd3 made no error in 360 variants. Other tools' bug reports, replayed on made-up reads, showed three ways
in which it fell behind both rivals. All figures here are from `bench/accuracy --seed 561204`, or from simulations that the text describes.

## Noise that looked like a paralogue

With every quality set to 30, quarters of HG002 had 226 errors, against the better rival's 64. The mask scored a site's commoner allele against half the usual depth.
So a homozygote with two misread bases looked doubled, and a sample with many of those was masked nearly everywhere.

| Kilobases masked of 400, none of them deep | Ancient DNA at 5x, 10x, 30x | FFPE at 12x, 30x | Errors with flat qualities at 13x | Among missing paralogues | In HLA |
| --- | --- | --- | --- | --- | --- |
| d638dbd3 | 391, 387, 302 | 374, 385 | 226 | 475 | 402 |
| A site must beat each homozygote by 20 dB | 384, 104, 126 | 253, 321 | 45 | 478 | 402 |
| And the depth itself must be raised, with a score of 8 | 0, 0, 0 | 0, 0 | 45 | 659 | 485 |
| **With 6, in windows beside gaps too, and 512 bases further** | 0, 0, 0 | 0, 0 | 44 | 478 | 476 |
| With 2 | 0, 0, 0 | 4, 1 | | 501 | 476 |

Damage makes sites that are surely mixed, so proof of the site is not enough. The depth at the sites is no cure either: a site with three damaged reads is, by that choice,
about three reads deeper than usual. So each witness now sends its block the depth of every 256 bases, which no choice of sites has biased.

**HLA was worse for it,** by 74 errors in one of six people. The old mask took two stretches of 223 and 561 bases there, whose depths were 0.8 and about 1.5 times the usual.
The first was not deep, and the second is too short to prove it. A score of 2 did not bring it back, and began to mask FFPE.

That second stretch is a repeat in the flank, which takes the reads of a copy that the reference lacks. Noise makes no cluster of sites with six or more reads of each allele.
So six such sites within 300 bases, each with about twice the usual reads, now prove a raised depth by themselves.

| Errors | HLA | Among missing paralogues |
| --- | --- | --- |
| Before | 474 | 480 |
| Any well-read site is looked at, raised or not | 465 | 470 |
| All sites near a cluster are | 465 | 476 |
| **And near a cluster half the score will do** | 398 | 480 |

The wrong guess was that the sites had only been passed over. Sites in one fragment share their reads, so 450 bases cannot reach the full score. On seed 407153, which played no part in this, HLA fell from 677 to 461.

## Fading

After a long run of one base, a strand may keep giving that base. The test for artefacts of one strand looked at one SNP at a time, and skipped divergent haplotypes,
whose true strand bias comes from the aligner. Such reads spell just that: a divergent haplotype.

- **Distrusting every such base** was not built. A true SNP between two runs would lose both strands.
- **The test for single sites, on all sites,** was not built either. It leaves the false haplotype in the best pair, where it takes the place of a true one.
- **Chosen:** weigh the window again with one strand's echoes costing nothing. If the old best pair is then far behind, keep it so. Other bases of that strand still count.

"Far" was first a fixed 35 dB. That lost true SNPs that only one strand had read: two halves of each of the trio then disagreed in 31 alleles, and not 28.
At 1.5 times the quality of the strand's mismatches it cost five indel errors at 25x, and at 2.5 times none. It stops at 60 dB, or a faded tail passes for an insertion in the run.
In twelve simulations, with each base, runs of 7 to 21, 12x to 100x, and poor or flat qualities, false calls fell from 355 to 0.

## Foreign reads

A microbe's reads and a spliced copy's are one case. They lie on an *island*, and leave the reference at both its ends. True variants make reads leave too, so each of these must hold. The shares of depth have since [given way to odds](#weighing-the-shape-and-the-depth).

| Condition | What it tells an island from |
| --- | --- |
| No read that leaves at one end passes the other | Insertions, and grown repeats |
| No reads leave the other way at an end | Two insertions of one chromosome |
| The reads of an end agree on what follows | Chimeras, which FFPE has many of |
| Some read began beyond an end | Adapters and faded tails, which only end a read |
| What follows is not the reference nearby, on either strand, but for a skip forwards | Divergent haplotypes, duplications and inversions |
| The reads that go straight on have 50% of the usual depth at a short island, 63% at a long one, and 70% under a skip | A chromosome's own structural variants, which leave 50% |
| They are in the middle too | Amplicons with tails |

A lone skip is an intron if it has the usual ends, `GT` and `AG`, and has not lost its depth. By chance about one true deletion in seventy has such ends, and a few percent of those are deep enough to be lost.

**Wrong guesses.**
- That one share would do. *H. pylori*'s haplotypes are mosaics, and two true islands there had 61% and 64%. But at 60%, two of 29 microbial islands were missed in some runs.
  The share now grows with what an island has to lose. The shorter of the two still costs 27 errors of 2,727.
- That 24 clipped bases show a foreign sequence. With both haplotypes at 10%, that cost 63 errors. From 32 on it costs none.
- With a probe in the island's middle, the stretch between two true deletions had 67%, and both were lost.
- Pairing an end with every end in reach made one island of a whole gene, introns and all.
- Fragments that lie wholly on an island were first dropped. That limited islands to 600 bases, or their middles were bare. They are now kept as unsure reads.

## What a tester found

- **Amplicons lost 142 of 144 true SNPs beside runs.** With its echoes ignored, a strand can show only the reference, and in a deep pile that outweighs any odds. Now a tenth of the reads must be of the other strand.
  Weighing the other reads alone was tried first. It still lost half of all pairs of SNPs, and let faded insertions through.
- **SNPs between two insertions were lost,** 18 of 25, since reads that ended just short of an insertion counted as ordinary. Now only those that cross an end do.
- **It remains a matter of depth.** Between two replaced blocks of 400 bases on one chromosome, 4 of 25 SNPs are lost at 30x, and 5 of 23 at 15x. Of two long deletions within a kilobase, none is lost at 30x, and 5 of 49 at 15x.
  The other way, eight spliced copies gave 5 false calls at 12x, against 28 before. At 30x, seven kinds of gene gave 7, against 192.

## Weighing the shape and the depth

The shares above [lost true variants](bugs/calls/call-true-variants-taken-for-foreign.md), and are gone. They judged some 30 reads against the whole pile's depth. Now `pile/foreign/depth.rs` gives odds, from three things that the shares left out:

- **A chromosome that leaves the reference comes back,** and a microbe does not. So the shape sets the odds to start from: 6 dB for foreign reads without a return, and 19 dB against with one, or less if what is skipped has an intron's ends.
- **It is missing all the way.** The depth is taken over the whole stretch up to that return, which has several times the reads of an edge.
- **Its reads take the place of others.** That stretch must have half its own flanks' depth, and a skipping allele as many reads as the other. No depth counts as rarer than by 12 dB, since libraries are uneven.

An exon of over a kilobase is an island too, if it is deeper than usual and its reads go on further along the genome. Its middle has only reads that may be anybody's, so its variants are filtered.

The simulations have 60 loci of each kind, with 150-base reads. *Uneven* means that two loci in seven are 1.6 times as deep. The genes are 20, with five exons each. They were used in tuning.

| At 30x, and at 15x | Shares | Odds | And exons that share a skip share their odds | And one read may end an exon, and a batch may cut it |
| --- | --- | --- | --- | --- |
| Deletions with an intron's ends, lost | 2, 8 | 0, 3 | 0, 3 | 0, 3 |
| The same, uneven | 11, 15 | 0, 2 | 0, 2 | 2, 2 |
| SNPs between replaced blocks, lost | 12, 18 | 0, 5 | 0, 5 | 0, 5 |
| The same, uneven | 24, 20 | 0, 5 | 0, 5 | 0, 5 |
| Two deletions and a SNP between, lost of 180 | 8, 9 | 0, 9 | 0, 9 | 0, 9 |
| The same, uneven | 10, 18 | 1, 9 | 1, 9 | 1, 9 |
| False calls from a microbe | 1, 1 | 1, 0 | 1, 0 | 1, 0 |
| From spliced copies with short exons | 1, 14 | 1, 13 | 0, 12 | 0, 7 |
| From those with exons of 1 to 3 kb too | 100, 128 | 25, 59 | 14, 31 | 10, 21 |

In the even sets, no read was dropped at the losses that remain at 15x.

- **A lone intron was first weighed against its flanks.** That tells two thirds from a half, which is too little. The skipping reads against the others tell one to two from one to one.
  Even so, a lone intron of a spliced copy and a true deletion in a deep place can give the same counts. Its odds start at 16 dB against, and 19 let one false deletion of a test pass. The two true ones that are lost above are the price, and are left in doubt.
- **A gain that was put in nearby** also leads forwards from one end. It leads back from the other, and so stays a gain.
- **To look 200 kb for the next exon** at each pair of edges cost 8% to 20% of the calling. It now comes after the tests of depth.

## Exons by their shores

Those rules still let a copy's SNPs pass in one long exon in eleven at 30x, and in over a quarter at 15x. They needed a clip of 36 bases at both ends. But an aligner puts a read with its longer part,
so at 15x one end in seven has no such clip. About seven fragments cross that end, and nearly all show it in some way.

- **A shore** (`pile/foreign/shore.rs`) is a place near which fragments leave by any sign: a clip of six bases, a long deletion, a mate that is astray, or one that *leaps*, facing it from 1 to 200 kb on. It is weighed against the batch's own rate of such signs.
- **An exon** (`exon.rs`) reaches from one shore to the one that best ends the raised depth, or out of the batch. What the fragments do at each end sets the odds to start from, and a run of A counts as an intron's ends do.
- **The depth must beat two other stories:** that a chromosome is missing beyond the ends, and that nothing is amiss.

The sets have 150-base reads and inserts of 300 to 400. *Genes* are 180 with five exons, a third of those over a kilobase, and a SNP in every 230 bases of the copy. *Variants* are 450 loci with one or two deletions of up to 6 kb,
insertions or replaced blocks, and SNPs around them. *Close* has 420 deletions with an intron's ends, 3 kb apart. In *uneven* and *close*, two loci in seven are 1.6 times as deep. Each figure sums three seeds. No weight was tuned to these, though later rules were checked on them.

| At 30x, and at 15x | Edges | Shores |
| --- | --- | --- |
| False SNPs in genes | 111, 572 | 0, 18 |
| Long exons with any, of 267 | 24, 77 | 0, 3 |
| Short ones, of 538 | 19, 105 | 0, 2 |
| True SNPs lost in those exons | 829, 797 | 823, 854 |
| And beside them | 22, 152 | 19, 115 |
| SNPs lost among variants, of 1,620 | 6, 49 | 4, 46 |
| The same, uneven | 61, 60 | 14, 42 |
| Close deletions lost, of 420 | 31, 25 | 13, 33 |

Three seeds that were used in tuning had 1 and 5 long exons of 296. An exon that is known to have a copy loses its true variants inland, as before, since nothing tells whose they are.

On seed 31337, which played no part either, `bench/accuracy` has the same errors as before in 21 of its 22 sets with a truth, and two fewer among missing paralogues.

**Wrong guesses.**
- That two strong shores make an exon. Between two deletions 6 kb apart they lost a tenth of all SNPs. A shallow stretch now gets no benefit of the doubt, and a dip within it counts against it.
- That two leaps are no accident. NovaSeq's fragments reach 1,400 bases, and eighths of HG002 had 28 more errors. A weak shore's mates must now be a kilobase further than it.
- That a leap links exons. In HLA-DRB1 a mobile element's reads leapt to where it had been put in, and the chain cost 93 errors. Only a stretch with an intron's ends, a tail or two skips now speaks for its neighbours.
- To believe a lone intron 4 dB sooner lost about 16 more of 280 close deletions.

**Left open.** A region is weighed by itself. So the part of an exon that lies across a region's border is known only by its own end, and is missed if few reads show that, or its depth is low by chance. Most misses are such.

### Seeing further past a border

A region gets the reads within 384 bases of it, and a batch within a region looks as far ahead. An exon's other end is often 1 to 3 kb away.
Sending only the clipped and leaping reads from further off would not do: an end is weighed by the ordinary depth on both its sides, which would then seem to be nothing.

So all reads within 2,048 bases were sent, as a trial. `REGIONS.padding` grew, and `PADDING`, which bounds windows and phase sets, stayed 384. Each figure is from one run of fresh seeds: four for *genes*, and one for the rest.

| At 30x, and at 15x | 384 | 2,048 |
| --- | --- | --- |
| Long exons across a border with false SNPs | 1, 3 | 0, 0 |
| All long exons with any, of 392 | 1, 6 | 0, 3 |
| Short ones, of 701 | 0, 7 | 0, 9 |
| False calls in genes | 3, 39 | 0, 25 |
| True SNPs lost beside the exons | 24, 160 | 29, 157 |
| SNPs lost in *variants*, *uneven* and *close*, of 1,220 | 17, 41 | 19, 37 |

The NovaSeq trio kept the alleles, filters and genotypes of all 464 records. The test of this bug passed, as did the other tests in `calls`.

**It is not adopted yet.** At 15x it missed three exons of one gene far from any border, which 384 had found, and the cause is unknown. By arithmetic it also shuffles and piles 5% more reads.
CRAM output, which shares the padding, was not tested with it. The next steps are to explain that gene, to let a batch look as far ahead as a region, and to measure the cost.

## A lone intron between long exons

The change above passed a false deletion in a test with 100x and a copy at 45x, whose exons have 2 kb and no clipped ends. The test's depth was lowered to 35, which hid that. It is 45 again.

By chance its reads are 80 to 56, which suits a true deletion in a deep place better than a copy. Only the depth itself tells them apart, and no depth cost more than 12 dB, however far it reached and however even the library was.
Now a depth that is still raised 1 to 1.5 kb from both ends costs up to 12 dB more, unless another stretch of the batch comes near it. Shorter exons need no such rule, since their other ends show.

| Deletions that pass, of 20 seeds | Before | Now |
| --- | --- | --- |
| False: 100x, and a copy at 35x, 45x, 55x, 70x | 0, 1, 2, 9 | 0, 0, 0, 0 |
| False: 30x, and a copy at 10x, 15x, 21x | 6, 12, 18 | 6, 4, 2 |
| True: 30x, in a stretch of 4 kb with 30x, 40x, 48x | 20, 20, 20 | 20, 20, **5** |

**Left open** are the false ones at 30x, where chance often gives some fifteen skipping reads the look of a chromosome's.

**The price** is the last figure: an even library's only deep stretch, with a deletion of an intron's ends in its middle. It has the counts of a copy at 70x, so one of the two must be wrong.
In a genome a further copy is the likelier, and a call left out with a `GQ` of 10 misleads less than one that passes. *Genes*, *variants*, *uneven* and *close* have the same figures as before, on two new seeds at 15x and 30x.

**A wrong guess** was that a library is even if under an eighth of it is as deep. *Uneven* then lost 6 more of 203 deletions, and 14 more SNPs.
