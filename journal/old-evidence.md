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

## Figures

All are from three cores of a crowded machine, with storage in memory and three hosts on loopback addresses. Bytes and requests are the report's, less the index. "Before" is a64813bf.
Reads for 100 genomes of 100 Mb did not fit the disk, so each person's evidence stands under several names. Such a cohort has fewer variants than a real one, which flatters the CPU time and not the bytes.

| 24 samples of 100 Mb, with 840 MB of evidence | Read, MB | Written, MB | Requests | CPU seconds | Wall seconds |
| --- | --- | --- | --- | --- | --- |
| Before, `--pgen --no-vcf`, three runs | 1,848 to 1,936 | 2,669 to 2,791 | 14,100 to 14,400 | 33.8 to 37.9 | 12.2 to 13.2 |
| Now, three runs in turn with those | 965 | 73 | 5,200 to 5,300 | 16.5 to 19.2 | 5.7 to 6.7 |
| Before and now with a dense VCF of 16 MB, one run | 1,908 and 943 | 2,644 and 84 | 12,600 and 3,800 | 33.0 and 16.5 | 11.8 and 5.8 |
| Before and now with `--cnv`, one run | 1,939 and 1,257 | 2,837 and 72 | 14,300 and 5,500 | 43.5 and 23.7 | 16.0 and 10.2 |

"Before" most likely also wrote the evidence anew here, as it took a copy under another name. Without that it would have written 840 MB less, and a genome would take 4.9 GB and not 6.0.

An outline is 3.4% of its evidence, or 21% with `--cnv`, and in those runs was read twice: for use, and to check its link. Once the first reading counted for both, one run read 939 MB and wrote 45, which is 1.27 GB a genome for 1.34. With `--cnv` it read 1,084 and wrote 72.

**Samples apart from sites.** Among 4,000 people of 50 kb with `--rare-variants`, the last stage took 8.9 µs for a sample's window before this work, which is 27 s a genome. Decoding was a third of it. Their files are too small for an outline, so the cost for each sample of [a short genome](release.md) is unchanged.

### Long reads, or a read for each reducer

A linked run can be read both ways, and both are kept. Nodes first read long ranges of their own runs and shuffle them from memory. After a loss, a reducer reads its own range of every run.
For this table the second was forced, by making the first test in `start_ranges_from_storage` true. It has 192 samples of 10 Mb, with 680 MB of evidence, and one run each.

| Nodes | Long reads: MB read, requests | A read for each reducer |
| --- | --- | --- |
| 3 | 870, 18,400 | 885, 23,400 |
| 24 | 861, 19,700 | 971, 46,100 |
| 96 | 884, 37,700 | 1,016, 54,700 |

The second grows only so little because the leader then cuts at most 42 ranges, and leaves the other nodes idle. With a range for each of 8,000 nodes, 100,000 genomes would take 800 million reads, and as many of an index of 0.5 MB.
The first takes about samples times waves opens, and one read for each megabyte.

### Faults

Four hosts of two nodes made that release while one was killed or paused every few seconds, ten times in two runs. Both outputs equalled the calm one. They read 1,758 and 1,068 MB, and wrote what a calm run does.
Two more such runs of the 100 Mb samples with `--cnv` equalled theirs too. So did one that added three samples from reads and withdrew three, against `--serial`.
With two nodes of 32 MiB, a merge cannot open all 192 runs, and 720 MB were spilled.

### Without an outline

At first, evidence stayed in place only if its outline fitted. So the old price came back after every upgrade, and under `--gvcf`, `--deliver` and `--overwrite`.
Now the map task leaves any file in place that could be linked. If the second stage needs the windows, it reads the file, makes the outline and the gVCF, and links the stretches that it has just surveyed.

That is the option which we had turned down above, for fear of waves that are sized by their bytes. But such a wave emits next to nothing, and only takes long. We have not seen how long on a large cluster.
The windows are now decoded before the file's checksum is known. So after any error the file is checked, and if it is damaged, that is what the job says. It did in all of 25 trials with random damage.

These are multiples of the evidence, for 48 samples of 10 Mb that are copies of two people, with `--pgen --no-vcf` on three hosts. Each is one run. "Before" is f27e194a, and its outlines were deleted to stand for another build's.

| | Before: read, written | Now |
| --- | --- | --- |
| The outlines fit | 1.22, 0.14 | 1.18, 0.14 |
| They are another build's | 2.11, 2.15 | 2.16, 0.14 |
| `--gvcf`, whose files are 0.75 of each figure | 2.86, 2.90 | 2.87, 0.89 |
| `--deliver`, which reads all of such small folders once more | 3.24, 2.15 | 3.32, 0.15 |

One reading after an upgrade would need each sample's usual depth before its first window is genotyped, which only the outline has. Under `--gvcf` it would need the old gVCF to be linked.

### Not built: shards in place

The dense VCF is still written as parts, read, joined and read back. A reducer does not know its offset until all before it have ended, and the last stage commits its parts every few seconds so that a loss costs little.
To hold a wave's text until the sizes are known, as CRAM's fragments are held, would give that up.

| Other ways, none of them built | Why not |
| --- | --- |
| One reducer has a whole shard, and writes it as its own file | A thread would hold the shard's evidence: 100 GB with 1,000 shards of 100,000 genomes. With few shards, few threads would work. Nor is the header known until all records are |
| Genotype once for the sizes, and again to write in place | The evidence is read twice, so a genome takes 4.3 GB and twice the CPU time |
| Have the file server copy | Only some servers can, and the stretches of parts have no checksums of their own to compare with |

### 100,000 samples

`logstep simulate --patients 100000 --genome-size 3k --depth 10 --rare-variants --seed 7351`, released from evidence with `--pgen --no-vcf` at f27e194a. Each is one run on one node, with storage in memory and three cores that a compiler shared.

| Samples | CPU seconds, by `perf` | Wall seconds | Requests | MB read, written | The node's memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 25,000 | 19 | 10 | 327,000 | 123, 131 | 291 |
| 100,000 | 84 | 65 | 1,305,000 | 491, 525 | 848 |

The larger equalled the run from reads. Its PGEN has 134,413 bytes against plink2's 135,035, and passes `--validate`. `report.html` has 0.9 MB.
Bytes and requests grow in proportion. About 35 s of the larger run came after the last stage, on one thread or two, and 25 of them after the time that the report gives. We did not find out how much of that was the crowding.
The last stage took 11 s for three windows, each on its own thread: **about 100 µs for a sample's window,** against 8.9 among 4,000 at 30x. At 10x among so many, errors make a candidate of most positions. Scaled to a genome that is 300 core-seconds, so the goal of 25 does not hold for such a cohort.

Most of the profile was at indels' loci, which had no quick way through the census. With one, that stage took 11.2 and 11.6 s against 13.3 and 13.6, in turn and in the tests' profile, for the same genotypes.
Next would be the decoding of depths, which is repeated for each batch of a window's loci that fits the memory.

## Traps

- A run that proves damaged is made again, which here would link the same file for ever. So the first damage leaves a mark, after which nothing is left unread, and the job names the file.
- To read from the old output's path would let a restored copy vouch for the damaged inode that the new output has.
- Saved work has always outlived the output that it reused. The map task keeps that true by a link in the state folder.
- A delivery would publish a link before the last stage has read it, so a job that delivers checks the file as it links it.
- The outline goes by a digest of all the job's code. So the first release after an upgrade reads the evidence twice. A narrower digest would need the decoding of evidence apart from the caller.

## Keeping the cohort's sums

The model fits classes of samples, whose counts add up. A release could keep each carrier's sites, and for each position a histogram of depths and stray reads. A new sample is then added, a withdrawn one subtracted,
and all sites are fitted again, so the frequencies equal those of a run from scratch. But a genotype for each old sample at each new allele takes its own depth there, which the histogram lacks.
So only the sites, and not the genotypes, could cost under a tenth. Genotypes would need each sample's depths, which are most of its evidence.
