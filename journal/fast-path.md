# The fast path

**The problem.** minibwa was 88% of a campaign, and we had taken that for the floor. On human sequence a campaign did 2 to 5
million bases a CPU second, where inflating alone does hundreds. An FM-index misses the cache at every base of a read, and
then minibwa chains, and runs dynamic programming on, every copy of a repeat that it found.

[The campaign](campaign.md) has the gain on whole jobs. The times here are of the aligner alone, in CPU microseconds a pair, on
a crowded machine. They are good to about a third, and served to choose between designs. The counts are exact.

## The design

This is the first design. [Today's](aligner-work.md) asks for fewer seeds, and finds gaps one at a time.

The table lists every place of every minimizer (21-mers, in windows of 32). A place that matches a window of the read
exactly is in that window's list. A 150-base read has four disjoint windows, so once their lists have been checked, any other
place differs at least four times. Checking a place is an XOR of bit planes.

1. **Proof.** If that leaves every other placement of the pair at least two differences worse, the pair is done. That takes eight
   look-ups, prefetched for a group of reads at a time. A mate in a repeat is sought in the insert's window, 1,024 positions at a time.
2. **Search.** Otherwise all minimizers are looked up, and the rarest checked, up to 1,000 places. Gaps come from a band of 63
   either way. The bound on unseen places is now an estimate, and sets the mapping quality.
3. **minibwa** gets what is left: a read that runs off its contig, a gap wider than the band, or a read under 32 or over 256 bases.

The first sketch had a table of unique seeds and a bit for each position, and left all repeats to minibwa. We did not build on
it, since its own figures showed the leftovers to be the whole cost. Listing every place lets one mechanism do both.

## How much to leave to minibwa

| µs a pair | ART, chr20 | Real, chr20 | ART, repeat-laden | Real, repeat-laden |
| --- | --- | --- | --- | --- |
| minibwa alone, with its prefetches | 53 | 53 | 109 | 136 |
| Proof, then minibwa | 14 | 27 | 55 | 65 |
| **Proof, search, then minibwa** | **1.7** | **3.2** | **4.4** | **4.5** |
| Pairs proven | 93.9% | 90.8% | 88.5% | 89.5% |
| Pairs that reach minibwa | none | none | none | 0.02% |

The real reads are HG002's. The 109 is of wgsim's reads. The second row is the first two entries of `ROUNDS` in `fast/search.rs`; it had
the sparser suffix array, which costs it up to 1.4 times. **The tenth of the pairs that cannot be proven are the dear ones,** so proof
alone gives 2 to 4 times, and the search gives the rest.

The last round of the search serves about one pair in a hundred, and checks most of the places. We tried to make it cheaper, on
120,000 reads of chr20 with 0.4% errors against the repeat-laden reference:

| Places in the last round | µs | Places checked a pair | Sure and wrong | Unsure where minibwa is sure |
| --- | --- | --- | --- | --- |
| **1,000** | 3.7 | 13.8 | 5 | 134 |
| 300 | 3.1 | 8.0 | 8 | 192 |
| 100 | 2.5 | 6.1 | 10 | 251 |
| no such round | 2.7 | 5.3 | 20 | 255 |
| minibwa | 109 | | 7 | |

"Sure" is a mapping quality of 10 or more. A microsecond is a sixth of a campaign, but the reads at stake lie together, in young Alus, where
losing them loses calls. We kept 1,000.

## Mapping quality: three wrong guesses

- **Trusting the bound on unseen places.** A pair in two Alus, with a real variant, has few rare seeds, so the bound says that a better
  place may exist. Such pairs got quality 0, and they are the ones that show variants. But both mates would have to recur side by side. Now
  the bound counts only if the search met another proper pair. On HG002, reads that are unsure where minibwa is sure fell from 56 to 11 of 21,000.
- **Trusting it too little.** That let through pairs which only a random sample of a long list had found: 19 sure and wrong in 120,000. Now
  a checked seed must lead to the place. Asking for two gave 5 wrong and 188 unsure, and one gives 11 and 79.
- **Taking every other alignment for a rival.** In a short tandem repeat the same read fits a few bases along. That is no doubt about the
  place, and the caller realigns it anyway.

**Satellites** took minibwa 900 µs a pair, and take 30. Once most seeds have over 500 places and two other copies make a pair, the search stops.
Of 8,000 such reads, 1,087 were sure and 52 of those wrong, against minibwa's 913 and 26. So we are bolder there, and wrong more often.

**Hopeless pairs** are dismissed if 27 seeds or more lead nowhere. With 16, 6% of 100-base reads with 8% errors were lost. Pairs that short now go to minibwa.
That still lost the reads of [divergent haplotypes](divergent-haplotypes.md), for which other seeds are now guessed first.

## Gaps

Dynamic programming was a third of the first version's time (dc165e5). It shifted its lanes through memory, in plain Rust, and stalled on each
unaligned load. Now one shuffle is written by hand for each instruction set. And a long clip is extended only if ten of its bases match on another diagonal,
which spares adapters: with 150-base inserts the steps fell from 282 to 67 a pair.

Of 400,000 ART reads with stutter, 49 got a better score than from minibwa and 6 a worse. Two of the six had their anchor in a tandem repeat, so the
diagonal of each end is now tried again on its own.

## Vector instructions

The same Rust is compiled for three levels, and only a few operations are written by hand. ART reads on chr20 take 2.8 µs on the portable path, 2.0 with
AVX2 and 1.7 with AVX-512. Tests hold the alignments, the index and the VCF equal on all three. minibwa's C needs SSE4.2, as it did before.

**ARM** takes the portable path. The workspace passes clippy for `aarch64-unknown-linux-gnu`, and under QEMU `--serial --cram --gvcf` gave x86's VCF and gVCF
records, and its alignments and qualities in the CRAM, for 27 real samples. That was with conda-forge's Rust 1.94, the newest to be had for that target, and so with three small shims
for what 1.95 added. It has not been run on an ARM machine, where users' processes also cannot be watched.
We did the same at ea58e5de, unoptimised, for two real samples and a simulated one. The CRAMs of both versions had x86's bytes, but for the source's digest in the header, which the shims change.

## Doubts

- **The repeat-laden reference is a guess at a genome.** Its repeats are mosaics of chr20's. No whole human genome was to be had.
- The real reads cover 100 kb, and an earlier alignment chose them. So they are seldom chimeric or foreign, and the table's lines for them stay in the cache.
- In long, imperfect tandem repeats the two aligners take different paths, and calls differ. Most of the changed genotypes on the real reads are in one such repeat.
- Reads of 50 bases gain only about twice, since a fifth of their pairs go on to minibwa.

## In detail

The fast path takes reads of 32 to 256 bases, paired or single. Shorter and longer ones go to minibwa, as do those under 64
bases that are in any doubt. So for 2x300 reads, `--no-fast-path` is the better index. The counters
`reads_by_proof`, `reads_by_search` and `reads_by_minibwa` in `report.json` show which way the reads went.

Alignments are scored as minibwa scores them, and mapping qualities run from 0 to 60. Two kinds of pair
are given up sooner than minibwa would: those from a satellite array, which get one of its copies and a
low quality, and those none of whose seeds is in the genome, which are unmapped. Before that, k-mers near the
reads' own are looked up too, which places about 98% of the pairs of a haplotype that is 10% from the reference.
Up to 0.2.0, that search was shorter if over a tenth of a task's first reads had no place, and placed 95%. [It is now the same for all.](order-of-reads.md)

With `--no-fast-path`, 0.1.0 took about seven times the CPU, and about one genotype in a thousand differed, mostly in repeats.
