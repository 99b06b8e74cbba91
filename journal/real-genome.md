# A real genome's cost

**The problem.** Our headline was a made-up patient whose satellites equal the reference's, with kind qualities and few duplicates. A profile of d638dbd3 on real reads, with satellites and microbes added, took 1.9 times as long a pair.
And a CRAM input passed through storage 4.7 times, most of which the report did not count.

## The benchmark

`bench/mix` was written and committed before any change below. Its reads cover stretches of 50 kb all over a genome of 3.1 Gb, so a few million pairs meet the whole index, and still have the depth of 30x.
Each pair takes its two strings of qualities from a real pair of the trio, and errs more often where low qualities crowd together. Those rates were fitted once, by eye, to the trio's mismatches.

| With d638dbd3 | The trio at 30x | Ordinary pairs |
| --- | --- | --- |
| Reads placed by proof | 92.9% | 92.3% |
| Bytes a read: CRAM, gVCF, evidence | 20.9, 2.32, 1.46 | 20.7, 2.50, 1.50 |
| Duplicates | 13% to 19% | 16% |
| Bytes shuffled a pair | 137 | 134 |
| µs to align a pair | 3.4 | 3.3 |

- The trio has to be thinned for this. At its own 45x its gVCFs have 0.4 bytes a read, since nearly every position is in the highest band.
- The shares of the classes are guesses, and so are the satellites. The simple one costs 216 µs a pair to align, where real HSat2 and HSat3 had cost 27, and 50 more in the caller. So this mix is harder than the one that it was modelled on.
- Foreign pairs are random bases. Nothing here replaces one public genome on GRCh38.

## Arrays of satellite

They were 6% of the pairs and 63% of the aligner's time. Times are µs a pair of the aligner alone (`aligning_speed`), on the whole index in huge pages, in single runs on a crowded machine. "Sure" is a mapping quality of 10 or more.

| | Alpha | Diverged alpha | Diverged simple | Sure, of each |
| --- | --- | --- | --- | --- |
| Before | 33 | 68 | 216 | 11%, 8%, 29% |
| No long lists and no guesses, once there is a proper pair | 30 | 50 | 130 | 11%, 8%, 28% |
| Also 3 candidates, 1 scan and 1 extension a round | 21 | 32 | 69 | 22%, 13%, 40% |
| Only the first seeds, with that budget | 15 | 15 | 48 | 58%, 86%, 79% |
| A full search only if two rare seeds agree, or one fits well | 14 | 35 | 108 | 8%, 7%, 28% |
| A map of arrays: one cheap try if all its places lie in them | 13 | 35 | 155 | None |
| The try counts if its best places do, and any round may end the search | 8 | 12 | 66 | None |
| One gap a flank in that try | 8 | 11 | 63 | None |
| **A second try with all minimizers, and no test for a wide gap** | **8** | **12** | **47** | None |

We first hoped to keep the calls. But a smaller budget finds fewer rivals, and so makes reads *surer*: in the fourth row, most of the sure reads lay elsewhere than the full search put them. The vote of rare seeds was sound, but left half of the cost,
and still lost a third of alpha's sure reads. So arrays are given up, and that is said in the output.

**Where the map comes from.** A mark in the index would have needed a new format, and old indexes would give other calls. It follows from the seed table instead, and each tile of 8 kb is worked out on first use.
A seed is *crowded* if twelve of its places lie 32 times closer together than so many would by chance. A tile is in an array if half of 16 seeds are crowded, in it and in both neighbours.
That finds 72.4 Mb, where 73.0 Mb were planted. All tiles take a CPU second, which the job pays once more as it writes `unreliable.bed`.

The caller skips those reads, but for their depth, and their clips are not aligned again. At first that depth would have passed for the reference's allele wherever `--sites` or another sample asked, so the evidence now marks such windows with one bit. What is left of the simple satellite's cost is probably the ends of its short arrays, which are not on the map and get the full search.
A reference that is over a thirtieth one array shows none, and is aligned as before.

## Failed mates and foreign pairs

| µs to align a pair | Before | After |
| --- | --- | --- |
| A mate that is nine tenths G is left out, and the other is sought alone | 29 | 6 |
| A foreign pair's 560 guesses are looked up 32 at a time | 96 | 74 to 78 |

With all guesses prefetched at once, each list's page had to be found twice. Lots of 64 and 128 took 89 and 94. No alignment changes by that. What is left is two pages a guess.
Skipping the guessed transitions takes 17, but then 92% of the reads 10% from the reference map, for 96%. We did not take that, so **the goal of 20 µs is missed** for this class.
A table keyed by purine or pyrimidine would find all transitions in one look-up, and needs a new index. Telling microbes by their CpG would only suit people, and our made-up genome has no such bias to test it on.

## The gVCF's bands

At 30x the quality of a position hovers about 50 and 60, and each stray base cut a block there. The bands now end at 40, and `--gvcf-bands` gives others. No other borders were tried.
Bytes a read fell from 2.32 to 0.85 in the trio at 30x, and from 2.44 to 0.82 in ordinary pairs. A block says its least `GQ`, so a position of 60 may now read as 40.

## Passes over a CRAM input

Beside the file, each pair left a mark of 16 bytes on storage, and each stray its 390 bytes of text. The task that paired the strays read both, spilled them, and read them again.

| Option | Passes, by adding up the bytes |
| --- | --- |
| Before | 3.5 |
| Merge the slices' files, and never spill | 2.3 |
| Also deflate them | 1.7 |
| Shorter marks | They need 80 bits, or a sound file is refused by chance |
| No marks | A pair that comes twice would be refused with one `--task-size`, and accepted with another |
| **Marks through the shuffle, and deflated strays** | 1.15, or 1.3 where the strays spill |

Only the last was built. A mark is now a pair of the first shuffle, and a repeated pair fails its sample there, and not a task. The message no longer has the read's name if the copies lie in different chunks.

Our one count by `strace` does not test this. Its CRAM of 2 million pairs was too small to be sliced, so d638dbd3 wrote no scratch files either. It also ran on one host and on tmpfs, where that build read the input twice and read
its outputs back twice. The passes were 3.44 before and 3.25 after, and FASTQ's traffic 3.39 and 3.24. **Neither goal, 1.1 and 1.5, is shown to be met.**

A later count at a68bdbaf had a file that is sliced: the mix's 6 million pairs, on one host and on disk. A CRAM input passed **1.19** times, of which the strays were 0.16.
FASTQ's traffic with `--deliver` was **1.88**: the input 1.02, the output 0.27, two readings back, and 0.03 of saved evidence. With one reading it would be 1.60, so 1.5 also needs an output that is a fifth smaller.
A trial with zlib put two bits a base in the strays' files at 14% less, which would be 1.17. Neither goal is met.

## The whole job

Release builds of d638dbd3 and 64d42501, in turn on 32 quiet cores: `bench/mix --pairs 8000000 --seed 41`. The later build has other changes too, to the caller and the engine.

| µs a pair (of which aligning) | d638dbd3 | 64d42501 |
| --- | --- | --- |
| The mix | 18.3 (9.3), 18.9 (10.0), 18.7 (9.7) | 12.7 (4.9), 13.2 (5.2), 13.0 (5.1) |
| The trio, as 30 samples | 9.3 (2.8), 10.2 (2.9), 10.4 (3.0) | **12.5 (4.2), 12.8 (4.4), 12.8 (4.5)** |
| Diverged simple satellite | 211 (172), 216 (174), 215 (174) | 52 (40), 57 (44), 56 (43) |
| Foreign | 94 (87), 97 (89), 94 (87) | 81 (72), 76 (68), 80 (72) |

- **The trio got slower,** mostly by [a second try at the ends of contigs](#why-the-trio-got-slower). On one thread the aligner had taken 2.62 µs before and 2.64 after, with the same hits. So we first suspected how 30 small samples are run, or the tiles of the map.
- The mix's recall of SNPs fell from 99.01% to 98.94%, and that of indels stayed at 98.80%. [It has since been traced.](#the-snps-that-were-lost)
- Seven workloads of `bench/accuracy --small` showed nothing worse: the trio's child at 13x and 45x, `hg002`, `30x`, `het10`, `hom10` and `duplications`.
- Cores idled for 30% to 31% of these jobs, and before for 25% to 53%. They last only seconds, and no job of a minute was timed. Listing the arrays now takes one core a second at the end.
- Reads in satellites lie on worse copies, so their records grew from 29 bytes to 35 in the simple one.

## Why the trio got slower

We profiled the trio's job of 1.75 million pairs on the 3.1 Gb index, with `perf record -g`, frame pointers and eight threads, in turn for d638dbd3 and d4768b8f. The machine was unsteady: the totals were 18.5 to 22.9 s of user time, and 20.9 to 29.8.
These are the CPU seconds under each function, in the two rounds that added them up.

| | d638dbd3 | d4768b8f |
| --- | --- | --- |
| minibwa's `map_by_tiles` | Not seen | 2.6, 3.0 |
| Looking up the suffix array, in it or elsewhere (`mb_bwt_sa_batch`) | 0.4, 0.2 | 2.3, 2.6 |
| `Finisher::take_evidence`, which writes the gVCFs | 0.4, 0.4 | 1.9, 1.8 |
| Listing the arrays for `unreliable.bed` | None | 1.3, 1.2 |

- **The aligner's rise comes from f5f46991, and not from the arrays.** A read that minibwa gets is now mapped again by tiles if it has the first or last 20 bases of any contig. Before, it also had to be unmapped, and only the text's end counted.
  Both builds give minibwa the same 2,420 reads of 3.5 million, so the second tries cost a millisecond for each of those. That is 1.5 to 1.7 µs a pair, and at least 1.0 in the third round. No build without that commit was timed.
  We guess that a contig ends in a repeat, whose tiles have many places. If so, the cost depends on the reference, and a mend would skip reads whose hit already covers them, or tiles with many places.
- **The gVCFs take about 0.8 µs a pair more,** in `Records::end_block`, which fetches the reference, and in `Tiles::index`, which deflates. Part of that may go by the genome's size, which the benchmark subtracts.
- Listing the arrays is paid once a job, and the benchmark subtracts it.

One more round of the benchmark's own measure, on 32 threads, gave 11.4 µs (2.9 of them aligning) against 11.9 (3.7). So the rise of the whole is less sure than that of the aligner.

**The mend.** At 3.1 Gb, four made-up chromosomes end in an Alu. A read is now tried again only if the bases that it would have inside such a contig could score more than its best hit.
With 10,000 of the trio's pairs forced to minibwa at 1,500 Mb, a pair takes 390 µs for 616, in single runs on a shared machine. No hit of the trio's ordinary run changed.
That reference does not show the job's slowdown, so the mend was not timed where it was seen. Comparing the read with the contig's end without gaps took 288 µs, but moved two reads that had an insertion there.

## The SNPs that were lost

We made the mix again at 1,500 Mb (6 million pairs, seed 41), where recall fell from 98.66% to 98.56%, and listed each true SNP that only one build passes.

| Where | Lost | Gained | Cause |
| --- | --- | --- | --- |
| On Y | 61 | 17 | The made-up patient has heterozygotes on Y, where a call is haploid. Half the reads show each base, so either call is wrong, and the caller's error rates tip it. All 2,878 reads at those sites lie as before |
| A lone copy of satellite, of under 25 kb | 12 | 0 | It was on the map of arrays. `unreliable.bed` listed it, and the gVCF claimed nothing there |
| Another such copy, that is not on the map | 2 | 2 | Most of its reads fit an array as well, and are unsure. The gVCF has a `GQ` of 0 at the one that it lacks |
| Elsewhere | 3 | 1 | A `QUAL` of 4 to 10 crossed the filter, with the same counts of reads |

The second row is mended: an array now needs five repetitive tiles among nine. The same change closed the holes that single tiles had left in the simple satellite, and a list whose nearest places lie in one
short tandem repeat is now judged by 384 of them. The map has one stretch for each of the 23 planted pairs of arrays, where it had 41. The mix's passing SNPs that its truth lacks fell from 1,877 to 559.
Without Y, 2 of 56,000 SNPs are still lost on balance. `bench/mix` is frozen, so its recall still counts Y.

**Nor does the aligner explain [the errors at 13x](real-reads.md).** On three seeds the child's quarters have 18, 13 and 18 errors, and 18, 13 and 16 when minibwa aligns every read. All but those two are the same errors.

## The whole job again

Release builds of d638dbd3 and ae950e03, in turn on 32 quiet cores of an AMD EPYC: the jobs of `bench/mix --pairs 8000000 --seed 604117`, a fresh seed. Both used the index that d638dbd3 built.

| µs a pair (of which aligning) | d638dbd3 | ae950e03 |
| --- | --- | --- |
| The mix | 17.1 (8.1), 19.1 (9.5), 16.2 (8.3) | 13.1 (4.0), 12.8 (4.0), 12.7 (4.0) |
| The trio, as 30 samples | 8.8 (2.4), 11.1 (3.0), 9.9 (2.7) | **12.2 (3.1), 12.2 (3.1), 11.5 (2.9)** |
| Ordinary | 9.4 (2.7), 11.2 (3.2), 10.1 (2.8) | **11.3 (2.7), 11.3 (2.8), 11.2 (2.7)** |
| Alpha satellite | 31 (19), 38 (24), 34 (21) | 18 (6), 18 (6), 17 (6) |
| Diverged alpha satellite | 59 (42), 73 (54), 63 (44) | 22 (9), 20 (8), 20 (8) |
| Diverged simple satellite | 212 (175), 230 (187), 216 (176) | 38 (24), 37 (24), 37 (24) |
| Failed mate | 32 (25), 42 (31), 38 (27) | 16 (4), 13 (4), 14 (4) |
| Foreign | 82 (77), 93 (85), 91 (83) | 80 (70), 73 (66), 77 (70) |

The bytes and the recall were the same in each round. Traffic was counted once, on one host.

| | d638dbd3 | ae950e03 |
| --- | --- | --- |
| Bytes shuffled a pair: the mix, the trio, ordinary pairs | 140, 136, 135 | 89, 86, 84 |
| Bytes a read of CRAM 3.0 | 21.1, 20.8, 20.6 | 20.6, 20.2, 19.9 |
| Bytes a read of gVCF | 3.98, 0.49, 2.44 | 0.98, 0.37, 0.82 |
| Traffic over FASTQ, with `--deliver` | 2.04 | 1.89 |
| Passes over a CRAM input | 3.61 | **2.44** |
| The mix's recall: SNPs, indels | 98.84%, 98.84% | **98.76%**, 98.84% |
| Idle cores in the mix's job, which lasts seconds | 23% to 24% | 26% to 27% |

- **The mix takes 0.67 to 0.78 of the time, but the trio 1.10 to 1.39, and ordinary pairs 1.01 to 1.20.** The trio's aligning is back near d638dbd3's, so most of the rise lies outside the aligner. [It has since been profiled.](why-real-reads-got-slower.md)
- **A CRAM input passed 2.44 times, where [a68bdbaf's passed 1.19](#passes-over-a-cram-input).** That count had another seed, a smaller genome and another machine. [They count different things.](where-the-bytes-go.md)
- The recall of SNPs fell about as much as [on seed 41](#the-snps-that-were-lost), where most of it was Y. This seed's were not traced.
  Seed 41 was traced again at 3.1 Gb, where f27e194a has 98.94% and d638dbd3 99.01%. Of the 54 SNPs between them, 49 are heterozygotes on Y. Of the 75,070 others, 7 are lost and 2 gained, five of them by a `QUAL` of 2 to 10 that crossed the filter.
- The ordinary pairs are still like the trio: within 3% in the share that is proved, and in each output's bytes.
- CRAM 3.1, and a job of a minute, were not run.

## Not built

[One value for each pair](one-value-a-pair.md) and [smaller CRAMs](whole-containers.md) came later.

- **Cutting noisy tails before the search.** The prototype saved 0.55 µs on other real reads, and changed 80 of 3,068 genotypes. The trio's pairs align in 2.6 µs, so there is less to gain.
- **Profile-guided builds.** [A later page](why-real-reads-got-slower.md) says why.
