# What `--dry-run` foretells

Code: `crates/engine/src/dry_run/forecast.rs`, `Job::proportions`, and `crates/jobs/genomics/src/campaign/proportions.rs`.

## The problem
Storage's bytes are what a campaign waits for, and `--dry-run` did not estimate them. It took the pairs to be as large as the input. They are
a fifth of it without `--cram`, and were seven times it with.

| Where the sizes come from | Outcome |
| --- | --- |
| Run a few tasks, and measure their pairs | Not built. A dry run would run the user's commands and load the index, and still not know the output's size. |
| A constant for each byte of input | Not built. A CRAM is 0.17 of the gzip input with binned qualities, and 0.42 with the forty values of older sequencers. It crosses storage twice. |
| **The job reads the first MiB of up to eight lanes** | Chosen (e8d9694). It counts reads, bases, the letters of names, and the entropy of qualities. |

The constants were fitted to four sets of reads. These are bytes for each read:

| Reads | In gzip | Entropy of qualities | Pairs | Pairs with `--cram` | CRAM | Evidence |
| --- | --- | --- | --- | --- | --- | --- |
| HG002, HiSeq, 148 bases | 130 | 45.7 | 16.8 | 105 | 54.8 | 1.9 |
| NA12878, HiSeq, 101 bases | 94 | 30.5 | 12.2 | 85 | 40.2 | 1.1 |
| `logstep simulate` | 79 | 10.1 | 17.6 | 41 | 15.1 | 1.7 |
| `bench/patient` | 71 | 5.0 | 14.3 | 52 | 11.8 | 1.5 |

The engine turns sizes into traffic with the same `Budget` that the nodes use. If something will not fit, it searches for the least memory, and the
fewest nodes, with which it does, and adds a fifth.

## Measured
Against the report's bytes read and written, the index included, one run each. The reads are of the kinds that the constants were fitted to, so this tests
the model of the engine more than it tests the constants.

| Input | Cluster | `--cram` | Foretold | Moved | Error |
| --- | --- | --- | --- | --- | --- |
| HG002 | 2 nodes | no | 3.5 MiB | 3.6 | -3% |
| | | yes | 5.6 | 6.9 | -19% |
| NA12878 | 2 nodes | no | 5.7 | 5.8 | -2% |
| | | yes | 9.5 | 11.7 | -19% |
| One patient, 85 MB | 2 nodes of 2 GiB | no | 137 | 148 | -7% |
| | | yes | 167 | 180 | -7% |
| | 2 of 64 MiB | no | 137 | 140 | -2% |
| | 2 of 64 MiB: it spills | yes | 315 | 290 | +8% |
| | 4 of 128 MiB, one task: it spills | yes | 284 | 264 | +8% |
| Three patients with a hot region, 1.2 GB | 8 of 640 MiB | yes | 1.7 GiB | 1.62 | +5% |
| Two of them | 8 of 448 MiB | yes | 1.1 | 1.10 | 0% |
| | 8 of 352 MiB: the hot key is parked | yes | 1.1 | 1.37 | -20% |

An output of under 128 MiB is read back twice, which the forecast leaves out. That is most of the two errors of 19%.

The benchmarks also hold the forecast against the bytes moved, three runs each. The goal is an error within 25%.

| Benchmark | Foretold, GB | Moved | Error |
| --- | --- | --- | --- |
| [A whole genome](whole-genome.md) | 24.9 | 25.9 in all three | -4% |
| [24 gzip pairs](parallel-inflating.md#measured) | 10.5 | 10.1 in all three | +4% |
| [The same with `--cram` and a hot region](cram.md#measured) | 14.1 | 15.8, 13.6, 18.9 | -11%, +4%, **-26%: missed** |

The two low forecasts are of the runs in which saves wrote pairs, which depends on how long things take.

## What it cannot know
- A hot key, or a patient much larger than the mean.
- How long things take. Pairs that wait longer than `--save-every` are written, and it only says so.
- The reads of a BAM or CRAM input, which are taken to be like a typical read.
- The sizes of a `stream` or Python job, whose pairs and output are still taken to be as large as the input.
