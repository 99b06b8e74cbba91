# What `--cram` costs: sixteen lanes of rANS, and names without a search

Code: `crates/jobs/cram/src/encoder` and `crates/jobs/genomics/src/cram`. This follows [cram-columns.md](cram-columns.md).
`cargo run --release --example encode` times the encoder alone.

## The result
The aim was that `--cram` adds 1.2 µs a pair to a job, for CRAM 3.0 with AVX2. **It adds 2.2, so that is missed.** These are CPU seconds for 400 Mb at 30x, or 40 million
pairs, on 32 quiet threads without AVX-512, in three alternating runs. The later build has other stages' gains too, of which the engine's and the aligner's help `--cram` a little.

| Build | `--gvcf` | `--gvcf --cram` | µs a pair that it adds |
| --- | --- | --- | --- |
| 091957ff | 338, 331, 319 | 480, 465, 463 | 3.5, 3.3, 3.6 |
| f13c9fb9 | 223, 233, 228 | 316, 322, 314 | 2.3, 2.2, 2.1 |

Whole jobs with both options, in CPU seconds on four crowded cores, in two alternating runs. The aim was a third of 0.1.0's.

| Input | 0.1.0 | Now | Ratio |
| --- | --- | --- | --- |
| 1 Mb at 300x, ART's qualities | 18.9, 18.6 | 5.3, 6.4 | 0.28, 0.34 |
| HG002 sixty times over, with `--keep-duplicates` | 15.9, 15.6 | 6.4, 5.8 | **0.40, 0.37** |
| 1,000 patients of 20 kb | 38.2, 39.0 | 13.6, 14.1 | **0.36, 0.36** |

## Each change
Nanoseconds a pair, from profiles of 20 Mb at 30x with binned qualities, on the AVX2 path of a crowded machine. They vary by a fifth.

| Step | Before | After | What changed |
| --- | --- | --- | --- |
| rANS, of all columns | 880 | 420 | Four containers at once |
| Deflating names and mates' CIGARs | 490 | 120 | No search |
| The emitter | 460 | 290 | A table of 64 KiB missed the cache once a pair (96). Picard's sum of qualities comes from coding them (92) |
| Duplicates and the backlog | 210 | 140 | The caller's table, one entry a pair, and turns of 8 KiB with the caller |
| Sorting a batch | 50 | 13 | A radix sort |
| The engine's sort | 120 | 0 | One key of another length left the order out of the digests, so every region was sorted again |
| Columns | 290 | 210 | Values are prefetched |
| Copies, the kernel, MD5 and split reads | 400 | 400 | |

The rest is flat. The format's limit is rANS: 300 symbols a pair, at 47 instructions for each eight.

## rANS
A block of CRAM 3.0 has four states, and a slice has one block of qualities. So a region is cut into four containers, whose sixteen states fill two vectors. They share
their frequencies. The quotient comes from floats, and one comparison makes it exact, so the portable code gives the same bytes.

| The qualities alone, over the scalar coder's time | Binned | HG002's |
| --- | --- | --- |
| Plain Rust on arrays of 16, left to the compiler | 0.94 | 0.83 |
| AVX2, with the bytes collected afterwards from bit masks | 0.62 | 0.79 |
| **AVX2, with the bytes shuffled out at each step** | 0.57 | 0.52 |
| The same, with the next round's look-ups between the steps | 0.60 | 0.57 |
| The same as the bold row, with a branch past the shuffle if no state gives a byte | 0.81 | 0.63 |
| One container alone | 1.3 | 1.0 |
| Without vectors, as on ARM | about 1.6 | about 1.2 |

So it is a loss without AVX2, and for a region of under 6,000 reads on one contig, as in an exome. The names gain more than that loses.
Our first version looked up the idle lanes too, and counted all symbols of a short column. That made 1,000 tiny patients slower than before, until containers of different contigs shared the lanes.

We found no way to skip the runs of one score, which would gain far more. None of these was built:

- A state depends on the rounding of every step before it, so a run has no shortcut.
- Deflate can code a run at once, but its one table for literals and lengths would add about 6 bits to each exception's 7.4.
- A Huffman code in the core block, or features that set stretches of qualities, are allowed by the specification. Hardly any writer uses them for qualities, so we would not trust readers with an archive of them.

## Names
A name is its mate's, whose place is known. Otherwise it is compared with three others: the one before, and the last with the same text up to its tile, or up to its tile's last two digits.
The [VCF's deflater](wide-vcfs.md) codes the result.

| Bytes a read | Simulated | NA12878 | HG002 | Serial numbers |
| --- | --- | --- | --- | --- |
| libdeflate, level 2 | 4.43 | 6.40 | 7.21 | 3.06 |
| Now | 4.60 | 5.38 | 5.38 | 3.74 |

Seven other styles of name then showed a gap: with a barcode at the end of each, the file was 36% larger than 0.1.0's. So a name's end is also compared with the last one's, and libdeflate
gets a try where a name still takes over 12 bytes. All seven files are now 2% to 6% larger than 0.1.0's.

## Sizes
A container costs about 3 KB of heads, tables and mates that it parts, so none is cut smaller than 3,000 reads for the lanes' sake. Beside 0.1.0's files:

| Input | 3.0 | 3.1 |
| --- | --- | --- |
| Simulated and binned, at 2x, 7x, 21x and 30x | +7.3%, +7.6%, +8.4%, +7.9% | -6%, -10%, -14%, -13% |
| HG002 | +0.5% | -3% |
| NA12878, binned | +0.4% | -17% |
| 25 people of the 1000 Genomes Project, at 2x to 4x | +1.6% | -1% |

## Qualities in the shuffle
Forty qualities are now gathered and spread by shuffles. For HG002, writing them fell from 340 to 225 ns a pair, Picard's sum included, and reading from 325 to 195.
Three ways to list binned exceptions all took about the same time.

## Duplicates
The caller and the file now share one table, `caller::duplicates`, but not their verdicts. The caller keeps the first read of a molecule, and must see the same without `--cram`.
The file must flag both mates alike, even in two regions, which takes a score for the pair and a wait for its rivals. Giving the caller that rule would add at least four bytes to each of its values, in every job.

A read without a mate loses to any pair that has its end. Entering each pair's two ends in the table cost 230 ns a pair at 300x. They now go into a list, which only such reads search.
