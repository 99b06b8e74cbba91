# Reading old evidence once

**The problem.** When 10,000 genomes joined 90,000, each old genome's 1.1 GB of evidence crossed storage about five times. It was read, saved as an artefact, read again to check its link, saved again as windows, and loaded for the last stage.
With the dense VCF that was 9.5 GB a genome. Three things stood in the way:

1. A file of evidence has no index. It is a chain of frames under one checksum, so nobody could read or check a stretch of it.
2. The second stage also makes each sample's QC sums, its fingerprint, its depths for the mask, and its track of copy numbers. All need the whole sample.
3. The engine saves every stage's pairs.

## What was built

**An outline** beside each file of 1 MiB or more has the offset and checksum of every 32 kB or so, and what the second stage takes from the windows. The evidence, and so its id, stays as it is.
It does not depend on the cohort or on the sex. It is only a cache: its checksum is seeded with the build's digest, the evidence's id, the targets and the karyotype, so one that does not fit looks damaged, and the sample takes the old path and gets a new one.

**A linked run** is a stored run of which only the index is written. Its blocks are stretches of a hard link to the evidence, which the job unpacks as a cursor reads them. So sketches, waves, ranges, losses and damage work as for any run, and the coordinator knows nothing new.
That reading is also the link's check, since it is of the same inode as the output's file.

| Option | Verdict |
| --- | --- |
| Map tasks for each sample and stretch of the genome, whose pairs are never saved | The first design. It needs a new kind of task in the scheduler, the ledger and the waves |
| The second stage reads the file, and no outline | Two readings. Its waves are sized by the bytes that go in, so one node might take thousands of samples at once |
| The outline at the end of the file of evidence | No new file, but every upgrade would write all evidence again |
| A large pair for each sample and megabase | A reducer would hold 35 GB for one key of 100,000 samples |

## Traps

- A run that proves damaged is made again, which here would link the same file for ever. So the first damage leaves a mark, after which nothing is left unread, and the job names the file.
- To read from the old output's path would let a restored copy vouch for the damaged inode that the new output has.
- Saved work has always outlived the output that it reused. The map task keeps that true by a link in the state folder.
- A delivery would publish a link before the last stage has read it, so a job that delivers takes the old path.
- The outline goes by a digest of all the job's code. So the first release after an upgrade pays the old price. A narrower digest would need the decoding of evidence apart from the caller.

## Keeping the cohort's sums

The model fits classes of samples, whose counts add up. A release could keep each carrier's sites, and for each position a histogram of depths and stray reads. A new sample is then added, a withdrawn one subtracted,
and all sites are fitted again, so the frequencies equal those of a run from scratch. But a genotype for each old sample at each new allele takes its own depth there, which the histogram lacks.
So only the sites, and not the genotypes, could cost under a tenth. Genotypes would need each sample's depths, which are most of its evidence.
