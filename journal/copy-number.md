# Copy number from the evidence

**The problem.** A deletion of 6 kb showed only as a few passing homozygous SNPs. Calling copy number with another tool means reading every CRAM again.
The evidence has each position's depth already, so a call should cost no second pass over the reads, and should work under `--reuse`.

## The design

1. The first stage adds *breakpoints* to the evidence: places where three or more fragments, and one for each 8x of depth, are clipped or lose their mates in the same direction.
2. The second stage bins a sample's depth by 128 bases, divides by its own median for that GC content, and runs Viterbi over nine states. Its events and its bins go to *tracts* of 256 kb.
3. The last stage gives events with the same ends one record, and measures everybody else there.
   In 0.2.0 it merged events that overlap by half, and learnt each locus's frequencies and bias from the cohort. [That gave patients each other's events.](bugs/calls/call-cnv-of-another-patient.md) The figures below are from before the change.

## Choices

- **Breakpoints are unpaired, and have only a direction.** Naming each discordant mate's place would have lengthened the value that every read carries through the shuffle.
  It is not needed: copies can only fall where reads leave to the right, and only rise where they arrive from the left. That holds for deletions and tandem duplications alike.
  So a breakpoint just makes that change of state cheap (1 in natural logarithms, against 9.5), and depth must still agree.
- **No division by the cohort's median,** which common events shift. A sample's calibration is its own.
- **One level of keys.** A second, coarser level for long loci was considered. Instead a locus over 32 kb is genotyped from each sample's own segments, which cannot miss it, and an event is sent to every tract within its own length.
  The choice of loci looks only at neighbours, so tracts agree without talking.
- **Paths are lists of runs,** where a table of back pointers would take 18 MB for chromosome 1. The bins wait in a spool that spills.

## What failed

The first GC curve let rare classes borrow from their neighbours. On the tuning seed (`bench/copies --small --seed 1`) that gave 8 false calls at two loci, both CpG islands of about 80% GC, where the curve is steep.
Precision was 98.0% as counted, but only 71% at a real genome's density of events, so the dense test alone would have hidden it. Bins are now unusable if their class is rare or has under half the usual depth.
Seeds 1 and 2 then had no false call and no miss. Nothing else was tuned.

## A harder test

`bench/copies` then gained inversions and mobile elements as decoys, events that overlap other people's, and short events between repeats of 300 bases. Precision on the tuning seed fell to 89.1%, with 140 false calls.

| Cause | False calls | Fix |
| --- | --- | --- |
| A few odd bins cut one sample's long event in two. The fragment became a locus, and every carrier was called there too | About 125 | An event is a stretch with at most, or at least, some copies, across gaps of up to 100 fragments |
| A sample was called at another person's event, which its own overlaps | About 13 | The shared bins are left out. If its own covers the locus, `CN` stays its total, and the new `GT` is `0/0` |
| On seed 73519, carriers of a short event were called at one twice as long around it | 8 | The same, if the short one has both breakpoints |

The score leaves out a call whose `GT` is `0/0`. One that went by `CN` alone would still count those that a longer event covers as false.

Three changes failed. Bridging any gap under half its neighbours' length joined events 15 kb apart. Refunding the cost of two breakpoints that face each other found one more event, and made one or two false ones.
A higher penalty for a missing breakpoint, tried with it, lost two and removed none.

## SNPs, and one record for one event

d638dbd3 called one copy across eight sure heterozygotes, and gave one person three records for one duplication. The second took some finding: even depth never showed it.
It came with slow waves of depth at many copies, where a tenth is a whole copy, and with mobile elements, whose breakpoints made a change of state nearly free.

So six cohorts of six were simulated, at 6x to 60x on 2.5 Mb, with waves of up to 15%, and in two of them an element in every 12 kb. They had 292 events at 87 loci,
and stretches whose depth was 0.5 to 0.65, or 1.35 to 1.6, of the usual on both chromosomes.

| | Events in several records | Further records of a locus | False losses in dips | False gains in rises | False calls elsewhere | Missed | Under 70% of their length |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d638dbd3 | 14 | 35 | 18 | 47 | 24 | 8 | 0 |
| Now | 0 | 4 | 3 | 10 | 0 | 9 | 4 |

The three changes were measured only together.

- **States of bias** (`hets.rs`). Viterbi has two more states, with the depth of one and of three copies and the SNPs of two. Charging the real states for their SNPs would not do alone:
  12 kb at 60% have log odds of about 126 for a loss, and eight SNPs take 40 from that. A veto of whole events would lose a long deletion for a few stray reads at its end.
  A bias costs 2 more than an event. At first any sure heterozygote counted 5 against one copy or none, which left one false loss. But 5% of another person's reads then erased
  a homozygous deletion and three of seven others. Now a site counts by its balance, against strays with 15% of the reads, and nothing refutes a loss of both copies.
- **Steps must beat the drift** (`steps.rs`), which is measured over runs of 8 kb, and is taken to be at least 2%. At 4%, a step from three copies to four was lost at any length. One of 8 kb without breakpoints still is. Neighbours within an event are joined, the most alike first.
- **Breakpoints that face both ways cancel.** They are an insertion, or an inversion's end.


## Calls that rest on depth alone

Ten false gains were left above. That simulation had not been kept, so `bench/copies` got SNPs, and `--biased` has its dips and rises, at 6x to 60x. On seeds 5 to 8, with `--small`, 37 of 360 rises passed as gains. They are of three kinds:

| Kind | Calls | Why the reads cannot tell |
| --- | --- | --- |
| Under 10 kb | 25 | A heterozygote with 45 reads gives log odds of 1.9 for a third against a half, and one with 15 gives 0.3. Such a stretch has none to seven |
| Longer, in a diploid stretch | 10 | The sample is shallow, or homozygous there. Two also ended at another variant's breakpoint, from which Viterbi may start an event but not a bias |
| On a man's X or Y | 2 | There are no heterozygotes, and 1.5 copies were rounded to 2 |

True gains between repeats look the same. On seed 5, one of 42 kb in a homozygous stretch had log odds of -1.7 for a bias, and false ones had -3.2 to 2.8. So no threshold calls those and not these.
The fault was that `CNQ` compared whole numbers of copies only, and took a bias for impossible.

Each event is now also weighed against a bias of 0.5 to 1.6 times the depth around it (`bias.rs`), by its depth, its SNPs and its breakpoints. `CNQ` is at most what that leaves, and a record whose carriers all have under 20 is `DepthOnly`.
Dropping such calls was the other option. But a short duplication between repeats is worth a look, and a filter keeps it.

| Passing calls | False gains in 360 rises | False losses in 147 dips | True gains of 208 | True losses of 543 |
| --- | --- | --- | --- | --- |
| Before | 37 | 11 | 188 | 515 |
| Weighed against a bias | 0 | 8 | 187 | 511 |
| And a lack of heterozygotes counts less under 20x | 0 | 4 | 187 | 510 |

The second change was made after seeing these seeds: at 6x a dip has 3x, and hardly any heterozygote is sure. No fresh seed was run for it.
A true call in a passing record may now have a `CNQ` under 20 for this reason or the old ones, as 62 of 697 have.

One true gain passed with a start 3 kb too early, at the breakpoint of a mobile element's source.

### Dips in runs of homozygosity

Of those four false losses, three had no sure heterozygote, or shared their record with a sample that had none. One ended at a breakpoint.
We first believed that to refuse them was to refuse every deletion between repeats. That was wrong. The mistake was to count each kilobase without a heterozygote anew, though they all have one cause.

| Cause | Now |
| --- | --- |
| 9 kb without a heterozygote confirmed a loss | What counts is that heterozygotes resume just beyond both ends (`homozygosity.rs`). Gaps between them get a long tail, scaled by the sample's own heterozygosity, so an inbred sample's say nothing |
| One chance breakpoint in a dip confirmed it | A lone breakpoint counts 2, and not 4. Two still count 8 |
| The best carrier confirmed a record, so a dip that libraries share would pass in any large cohort | The carriers' mean odds decide |
| A bias left at least half of the depth, so a deeper dip passed as no copy | It may leave a fifth |

A cap on what homozygosity may say was the simpler option. But at 1 to 10 it confirms nothing, and above that it confirms every long dip.
By the formula, one end of a run near one end of a dip was nearly enough, so both flanks count as the longer.
A later trial passed a dip of 100 kb in a run of 140 kb, in one seed of three. So a flank's own tail is now exponential beyond about 5 kb. The table is from before that.

These are passing calls of `bench/copies --small --biased`, one run a seed. The changes were measured only together, but for the lone breakpoint, which alone removed two false calls and two true ones on the first seeds.

| Seeds | Dips | False calls: before | After | True events | Found: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 90417 to 90419, seen while the fix was made | 208 | 8 | 0 | 559 | 511 | 508 |
| 55101 to 55103, fresh | 68 | 1 | 0 | 324 | 289 | 285 |

The seven true calls that no longer pass are five losses between repeats and two of a kilobase.

**What cannot be told.** A dip to half the depth whose two ends are those of a run of homozygosity, [and of a repeat](#dips-that-end-with-a-run-of-homozygosity), has just the reads of a deletion between repeats. So has a rise to twice the depth those of two further copies.

### True deletions in and between dips

Two deletions with both breakpoints had no record, for two reasons.

| Case | Cause | Now |
| --- | --- | --- |
| 10 kb within a dip to 0.65 that heterozygotes refute | One copy and the dip had the same depth in the model, and no breakpoint could resume a bias | A state with the depth of half a copy, which is entered from a dip and left for it only at breakpoints. Its copies are counted against the dip's depth |
| 8 kb between dips in a run of homozygosity, in a sample with many dips | The sample's drift was so great that the ordinary stretches between losses passed for drift, and all became one stretch | Drift joins nothing to a loss that has both breakpoints |

Both are now found in the four simulated samples that showed them. On one fresh seed of `bench/copies --small --biased`, 77123, all 66 records are as before, and no call is false.

### Deletions that adjoin a dip of their own depth

The depth is level across both, so Viterbi had no reason to change its state, and the deletion had no record. A later step now looks for one (`junctions.rs`).

| Option | Outcome |
| --- | --- |
| Every pair of facing breakpoints with one copy's depth and no heterozygote between them is a loss | On three seeds of `bench/copies --small --biased` it cut three long true deletions into six false passing calls. One pair in a hundred is a chimera there, and at 16x to 24x three of them meet every few tens of kilobases. We had taken such breakpoints for rare |
| The same, but an end with no step in depth is believed only if the sample has few stray breakpoints | Kept. Otherwise the end is imprecise, and an event around the pair stays whole |
| A gap of four mean gaps between a dip's heterozygotes is a loss too, which does not pass by itself | Kept. Deletions of 9 and 10 kb at 30x had no breakpoint at all |
| Ask more fragments of a breakpoint, or save their number | Not tried. It changes the evidence, and does nothing for what is stored |

A deletion that is too short for such a gap, and lacks a breakpoint, leaves no sign in the reads that a dip does not.

### Dips that end with a run of homozygosity

A dip passed if both of its ends lay within a few kilobases of a run's. True deletions have such flanks too, so no threshold on them can help. We had written above that this cannot be told, which overlooked the reference:
a deletion shows no breakpoint only if a repeat hides its junction. Missing heterozygotes now count only between copies of a repeat (`repeats.rs`), or beside a breakpoint that is unlikely to be a stray.
So no loss of one copy in 0.1.0's evidence, which has no breakpoints, passes unless it lies between repeats.
A lone breakpoint at first sufficed. Then 2.6 kb of deletion passed with 6.4 kb of homozygous dip, so the missing breakpoint now costs what a present one gives.

These seeds were run after the last change, once each. The first four rows are three samples of 4 Mb at 20x, 30x and 40x, with `bench/copies`' reads and chimeras. Their deletions have 2 to 12 kb, and adjoin, cross or lie in dips, a third of them in long runs of homozygosity.

| | Before | After |
| --- | --- | --- |
| Dips that pass, of 18 that end within 4 kb of a run's ends | 7 | 0 |
| Deletions between repeats that pass, of 9 | 9 | 9 |
| Deletions at dips, of 45: passing, and without any record | 18, 8 | 16, 0 |
| Passing records with a wrong end | 3 | 0 |
| `bench/copies --small --biased`, seeds 52261 and 52262: found of 204, and false | 183, 0 | 182, 0 |

The true calls that are now filtered have one breakpoint, in a sample with many strays. One had 168 kb.
The seeds that were seen meanwhile were worse. Five of `bench/copies` had 692 of 783 events both before and after, and one false call before and two after.

### Left open

Each has a test in `tests/calls/copies.rs` that is expected to fail.

**Two strays that face each other can pass for a short deletion.** The two false calls above have 0.8 and 1.3 kb, and a breakpoint at each end. We traced only the second, which is the new one: sample S08 of seed 40951, at X:407508.
The stray pairs at its ends are chimeras, whose mates all lie in different places. It has no heterozygote, and by chance the depth of 1.0 copies, in a dip to 1.4.
Viterbi leaves it in the dip, where a loss should have about half of that. The later step compares it with two copies, and believes the breakpoints since that contig has few strays.

We did not mend it. To compare with the dip would lose the true deletions that adjoin a dip of their own depth, for which the step exists. What tells the two apart is whether the breakpoints lead to each other, and the evidence does not store that.

**A deletion at a dip can have no record.** Of 90, two had none: one of 8 kb within a dip at 15x, and one of 9 kb beside a dip at 20x. None of the 45 in the table was lost.
We infer that a breakpoint was missed. At such depths few of a dip's heterozygotes are sure, so a gap of that length between them is not suspect.
The test takes away the reads across the junction of a deletion of 4 kb. At 8 kb, that sample still had a record.

## Figures

[The guide](../docs/caller.md#copy-number) has those of seed 73519, from before the last fix above, which that seed prompted.
At a genome's density, 12 people of 60 Mb have about 200 events. Seed 2, which was seen in tuning, had no miss and one false call. A fresh seed had three misses and one false call: 98.4% at 99.4%.

**Private events miss the goal of 98%,** at 95.3% and 97.1% on the two dense seeds. Of seed 73519's nine misses, six have hidden junctions, and the other three are under 2.6 kb at 15x to 18x.
A kilobase of one chromosome has 25 fragments at 15x, so depth alone gives a gain about three standard deviations, which chance reaches thousands of times in a genome.

The rivals ran on each sample alone, and their cohort modes might do better. delly had every place marked as mappable. Windows of 250 bases did no better than 1,000, and its `LowQual` calls cost more precision than they gave recall.
CNVkit 0.9.14 had a flat reference and bins of 500 bases. On one sample, smoothing over three bins took it from 47% recall at 72% precision to 62% at 95%, so it has that.

Without events there was no record: in 400 Mb at 15x and 100 Mb at 30x with a genome's load of repeats, in the real reads of 27 people at 2x to 52x over 100 kb each, and in six people of `logstep simulate` over 2 Mb, whose depth wanders between 0.4 and 1.
With that much wobble, two of four samples at 12x were judged too uneven to call.

## Doubts

- The biases and the chimeras are made up, and the author of the caller wrote them.
- Real events in tandem repeats and segmental duplications are harder than any of these.
- The real reads come to 2.7 Mb, so they rule out only a rate of over one false call a megabase.
