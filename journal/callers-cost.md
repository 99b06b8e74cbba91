# What the reduce side of `call` costs

**The problem.** With `--gvcf`, reducing was a quarter of a job's CPU time, and the gVCF a third of that. A sample's last steps ran in batches,
between which its reducer worked alone. And `--reuse` of 10,000 shallow samples took 150 ms for each sample and megabase, several times what small cohorts take.

Figures are `perf`'s samples of single runs, from a build without LTO, on three cores of a crowded machine. They vary by about a fifth. A change's own are those of its functions.
The records of the VCF and the gVCF, and `qc.tsv`, stayed the same at 30x and at 300x, and so did the VCF's records for 10,000 samples.

## One sample: 15 Mb of chromosome 20 at 30x, 1.5 million pairs

| Change | Before, ms | After |
| --- | --- | --- |
| QC, copy number and the gVCF share one decoding, which takes several steps of depth from each word | 97 | 49 |
| Depths are decoded to an array, and not to steps. QC's sums are then vector loops | 66 | under 7 |
| A gVCF block takes a stretch of positions at once, and one stray's confidence is looked up by its depth and quality | 280 | 100 |
| The gVCF is deflated at level 1, for 2.8% more bytes | 185 | 150 |
| At 300x, 0.95 million pairs: thinning's mean and extremes use the widest vectors | 109 | 77 |
| With 8,000 targets: a read is compared only with its region's | 195 | 80 |
| **All reducing, the engine's merge included** | **2,240** | **1,660** before the last three |

**What failed.** A search for tandem repeats that tried 16 positions at once, as plain loops, took about 250 ms against 40. Writing the depths
without branches gained nothing that could be told from noise. What is left of the first stage is spread thin.

## Weighing, a second time

`crates/jobs/caller/examples/weighing_speed.rs` times the caller alone, from packed reads in memory to encoded evidence, and prints a checksum of that. Release builds with AVX2, in three alternating runs on a machine whose
processors were shared after all:

| ns a pair | Before | After |
| --- | --- | --- |
| 6 Mb of chromosome 20 at 30x | 495, 765, 757 | 454, 352, 457 |
| 0.6 Mb at 300x | 423, 447, 610 | 280, 346, 295 |
| What `--gvcf` adds to `--reuse` of 300 Mb at 30x | 400, 380, 380 | 190, 220, 220 |

The aim was a half, and it is about three fifths. The checksum is the same. So are the gVCF's records and the VCF's calls for eight inputs, with targets, hot spots, X, Y, a mitochondrion, bcftools and real reads among them.

Each change's own figures are rough sums of `perf`'s samples in its functions, at 30x, from single runs of an incremental build. **Such a build inlines nothing across crates unless told to,** so it flatters the first row.

| Change | Before, ns a pair | After |
| --- | --- | --- |
| A read that waits, or joins the pile, is 8 bytes of its envelope and not 56. Its lists take one copy, and only a read with gaps has them parsed | 125 | 40 |
| Duplicates are chains in a ring of numbered entries, and not two hash sets; with the opening of the envelope | 83 | 40 |
| Thinning bounds the depth a vector at a time, and counts it only if that is over the limit | 63 | 21 |
| At 300x, a read's mean depth comes from running sums, and its evenness from its batch's extremes | 53 | 7 |
| Tandem repeats are found from masks of 64 comparisons | 39 | 5 |
| A read that fits well skips the tests for shadows and breakpoints | 16 | under 3 |
| A column is weighed only for the bases that it has | 26 | 12 |
| Sure and unsure depths have a track each | 19 | 7 |

The masks won where the plain loops had lost, because the compiler does not find the instruction that gathers a vector's top bits.
Running the depths' codec with BMI2 gained little: it waits on its own chain of shifts.

**The limit.** Reading a pair's 20 bytes and adding it to the depths would take about 10 ns. What is left is spread thin: no function has over a tenth. A read is still copied twice,
and the pile is walked six times. Keeping plain reads as bare spans would spare most of that, but the pile's size decides its batches, so calls would change a little.

## The gVCF

It has a block for every 27 bases, since one wrong read takes a position at 30x down a band. That is 29 bytes of text a pair.

| Change, for 100 Mb at 30x | Before, ns a pair | After |
| --- | --- | --- |
| A window's confidences and bands are worked out as arrays, and blocks end where a mask says. Their lines are put together without allocating, with eight digits from one word | 125 | 40 |
| A line is four pieces, each compared only with the last piece that had its key, in place of libdeflate's search. The file is 1.8% larger | 78 | 50 |

A comparison of 32 lanes within a mask of 64 was compiled byte by byte, and took 48 ns. Searching the few unmatched bytes of each piece makes the file 2.4% smaller, for 5 ns. Of the 50, the two passes of
Huffman coding take 30, and the search of the variants' lines 13.

## The tail

After a sample's wave, one call takes all its evidence through the second stage.

| Option | Verdict |
| --- | --- |
| Batches of segments, each shared among idle threads | The first. Nothing overlapped the reducer's own reading and writing |
| A queue of segments that the reducer fills and empties, and another for the files | The second. It kept 12 to 19 threads busy, with a wake-up for each segment |
| **Any thread fetches segments, decodes them, and hands on whatever is due** | Chosen (`finisher/pipeline.rs`) |
| A key for each stretch of a sample, so that all nodes share it | Not built: see below |

The gVCF's index needs every stretch's compressed size. The fingerprint, `--cnv` and `--deliver` need the whole sample too, and before the joint stage. So stretches need a fourth stage, and a cohort's evidence
would be saved once more only to pass through it. That is 2% more traffic for every campaign, where storage is the limit, against a few seconds at the end of each (an estimate). It would pay if a stage's pairs could skip the next stage.

A lone sample now sends the last stage only its sites, a tenth of the bytes. For 300 Mb on 32 shared cores, in the same three runs:

| Milliseconds | Before | After |
| --- | --- | --- |
| The second stage's call | 415, 337, 383 | 297, 370, 296 |
| The same with `--gvcf` | 1,128, 1,059, 870 | 762, 765, 532 |
| The last stage's calls | 340, 347, 395 | 224, 260, 166 |

**So the tail is shorter, and not gone:** it keeps 6 cores busy, or 11 to 15 with `--gvcf`. Fetching and appending the evidence take turns, for 44 ms in each 100 Mb, and that explains under half of those times.
I take the rest to be the passing of each turn to a sleeping thread, so a turn now covers up to eight segments. That came after the runs above, and has not been timed on 32 cores.

The file of evidence is now cut into chunks by its windows alone. Before, its bytes depended on where the first stage's ranges were cut.

## Cohorts

In 10,000 samples at 6x, errors make a candidate of a great many positions. Each was counted in every sample, and the memory for a batch of candidates
allowed for every sample's being unlike all others, so the evidence was decoded many times. That last cost grew with the square of the samples.

| Change, for 10,000 samples of 30 kb | Before, s | After |
| --- | --- | --- |
| Batches are sized by the samples that may carry each locus: decoding and its allocations | 13.5 | 2.5 |
| A sample that has only the reference at a SNP finds its class by one byte | 18 | 8 |
| A bound that needs no fit dismisses a locus whose best frequency is 0 | 5.0 | 2.2 |
| `--reuse` no longer starts six threads for each small sample: system time | 10.6 | 3.4 |
| **The whole `--reuse`, user and system** | **68** | **21** |

The class of a sample with one stray is remembered too, which was not timed by itself. At 30x, 300 samples of 60 kb took 27 ms of reducing for each sample and megabase, or 85 s a genome.

**A release.** 10,000 samples of 2 kb at 8x were added to 90,000 and 500 withdrawn, with `--shards 4`, in 46 s on three cores and 1.4 GB. That showed one more square: each batch of listings
decoded all the sources before it, for 5 s in all. Planning and publishing take about 0.2 ms a sample on one or two threads, so with so little data a sample most cores idle.
A window of 1,024 bases is also one key, so the joint stage needs several windows for each thread. [A later rehearsal](release.md) has more.

**Tiny samples.** 2,000 samples of 3 kb from their reads take 5.5 CPU s, against 4.5 for 0.1.0, which has LTO. About four fifths of the difference is in the map.
The rest is in the reducers, which have a stage more, and a file of evidence for each sample.
