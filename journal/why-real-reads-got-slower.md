# Why real reads got slower

**The problem.** [At ae950e03](real-genome.md#the-whole-job-again), the real trio's reads and ordinary pairs took more CPU time than in d638dbd3, on the whole index of 3.1 Gb with `--cram --gvcf`. Nobody had found why.

All figures are of `bench/mix --pairs 8000000 --seed 41`, on five cores of a machine whose load was 80 to 180, and which has no cycle counters. One program's time varied by a third from run to run.
So two builds ran *at once* on the same cores, and met the same noise.

## Where it was

By thread, a profile of 4 million ordinary pairs showed the map task 0.5 µs a pair quicker than d638dbd3's, and the reducer 1.2 µs slower. Nearly all hot code is inlined into `with_avx2`, so the samples were then named by their inlined frames.

| µs a pair, in single profiles | The mix | The trio | In d638dbd3 |
| --- | --- | --- | --- |
| Making the caller's values from the CRAM's, [to shuffle fewer bytes](one-value-a-pair.md) | 0.64 | 0.75 | About 0.2, and 0.35 in the map task |
| minibwa's walks to a row's position | 0.09 | 0.61 | Not seen |
| `assembly::places`, which now seeks an exon's sequel as far as the longest intron | 0.10 | 0.28 | Not seen |
| `Genome::fetch`, for the same, and for the restored reads | 0.11 | 0.28 | 0.06 |

The rest is flat: no other function has risen by 0.1 µs.

**The walks were our wrong guess, twice.** We had put them down to made-up chromosomes that end in an Alu, and had mended that. But a list of the reads that are mapped again by tiles showed that they really lie at the end of the trio's own contig.
It ends in a common repeat, so most tiles have hundreds of places, and each place is a walk of about 64 steps. A human chromosome ends in `N`, so this is more a cost of draft genomes, and of this benchmark.

## What each change gains

The aligner alone ran on the trio's 175,000 pairs, three builds at once on one core. No hit changed, there or in 320,000 ordinary and foreign pairs.

| | µs a pair, in three runs |
| --- | --- |
| Before | 3.34, 2.97, 3.02 |
| A new walk takes the place of each that ends, and the prefetches have a loop of their own. A contig's end is tried only if the read's pieces could score more there | 2.94, 2.72, 2.78 |
| **Also, the rare tiles are tried first, and do if they reach that score** | **2.66, 2.48, 2.54** |

The second row's gain is probably all the walks', since the trio's reads pass that test. It also tells when the rare tiles have done.

- `assembly::places` compares four bases at 64 places at once: 0.28 µs became 0.06 in the trio's profile.
- `Genome::fetch` unpacks 32 letters by two shuffles, and no longer clears and moves its buffer. That gained only about 0.05 µs in the mix, and nothing that we could see in the trio. Half of its time is waiting for memory.

## The build

Each is one pair of runs, and gives the nodes' user time beside that of the same sources with thin LTO. The calls and the gVCFs' records were the same in those that were compared, the trio's for the first row and all for the second.

| | Ordinary | The trio | The mix | CPU minutes to build |
| --- | --- | --- | --- | --- |
| Fat LTO and one unit of code | 0.99 | 0.94, and again 0.96 | 0.95 | 23, and 12 of waiting |
| Thin LTO, and one unit for each of the seven hot crates | 0.97 | 1.00 | 0.98 | 28, and 8 of waiting |

The usual build took 4 minutes there. So only the wheel, which is built once for many, has the first, and `pip install .` stays as it was. The wheel itself has not been built that way yet.

## The whole job

d638dbd3 and 3b6f95ff ran at once, in three rounds. A time is the nodes' user and kernel time, less that of the job with one pair a sample. We had profiled on this seed.

| µs a pair | d638dbd3 | 3b6f95ff | Ratio |
| --- | --- | --- | --- |
| The mix | 14.2, 15.7, 14.8 | 9.6, 11.2, 10.1 | 0.68 to 0.71 |
| The trio | 8.1, 8.3, 9.7 | 8.5, 8.7, 10.0 | **1.03 to 1.06** |
| Ordinary | 8.2, 13.4, 10.7 | 8.4, 13.9, 10.8 | **1.01 to 1.03** |
| Diverged simple satellite | 207 | 31 | One round |
| Foreign | 83 | 65 | One round |

Before these changes the trio's ratio was 1.11 and 1.26, in two such rounds on 16 threads. Its aligning now takes 0.86 to 0.91 of d638dbd3's. **It is still a little slower on the whole.** That is probably the price of the shuffle's shorter values, which we had measured at 0.35 µs.

## What failed, or was not built

| | Result |
| --- | --- |
| Huge pages for glibc's arenas, by `hugetlb=1` and a `top_pad` of 64 MiB | On 32 threads the trio's page faults fell from 310,000 to 31,000, and its user time by 0.5 to 0.7 s of 17. But the kernel's time rose by 1.5 s, and the peak by 370 MB. Two runs |
| A filter of 32 bits a bucket, so that a foreign pair's guess misses the cache once and not twice | Not built. By our estimate it takes 49 µs of aligning to 32, which is 0.1 µs of the mix. It would cost each node 320 MB and a second, or a new index |
| No gaps and no scan for the mate in arrays of satellite | Not built. Those are half of the simple satellite's 21 µs of aligning, and so 0.25 µs of the mix at most. More reads would be clipped or unpaired in the CRAM |
| Profile-guided builds | Not tried. A profile names functions by a hash of the compiler's version and the crate's, so one in the repository would be stale by the next change, and `pip install .` would gain nothing |

**A short job on many threads also pays for its buffers.** The ordinary pairs touch 2.7 GB on 32 threads and 0.8 GB on five, and the nodes' time in the kernel is 5.5 s for 2.4. That is 0.8 µs a pair here, which a whole genome would spread over 90 times as many.
