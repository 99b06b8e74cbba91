# The output at the campaign's size, and its checksums

Code: `crates/output/src`, and `SavedPart` in `crates/protocol/src/saved/files.rs`.

## The problem
Each reducer thread sent its part up the tree with a checksum for every MiB, and with its note. The campaign's note has
counts for every sample. At 8,000 hosts of 32 threads that is 256,000 notes of 25 KB or more, and 200 million checksums for the
CRAM files. The tree refuses a message over 256 MiB, so the last wave was done again for ever. The seal listed the same
checksums, and the output itself had none: with every part emptied, a rerun exited 0.

## What we chose
- **A node answers with one `SavedPart` a wave.** Its threads' ranges are consecutive, so it is one stretch of the output.
- **Tables and notes lie in the host's pack.** The answer has a reference to each. Only the node that copies a stretch
  reads its table.
- **The job merges notes** (`Job::merge_notes`): first on the node, then on the leader, which reads them in batches of a MiB.
- **A file of the output has one checksum,** taken from the bytes as they are written. The seal has only the sum of the list.
- **Past the 10,000th part of a wave, `part-*` outputs go to packs too,** since they will be joined in any case.

| Option for the checksum | Outcome |
| --- | --- |
| SHA-256, so that `sha256sum -c` works | Not built. One process would have to read the joined VCF, in order. |
| A tree hash over blocks | Not built. The nodes' stretches would have to be subtrees, or else each block's hash would travel. |
| CRC-64/NVME | Chosen. The sums of neighbouring stretches combine at any offset, and object stores such as S3 report the same sum. It finds accidents, not forgery. |

| Option for the notes | Outcome |
| --- | --- |
| Merge them in the tree's aggregator | Not built. An event loop would call the job, and a message would still grow with the genome and the samples. |
| Key the counts by sample, through a third stage | Not built. It is one more shuffle and phase for every campaign, however small, and does nothing for the VCF's index. |
| Merge on the node, and read the results from storage | Chosen. What the leader *reads* still grows with nodes times samples; what it holds does not. |

## What grows with what
N is nodes times waves of the last stage, and F is named files: five a sample with `--cram --gvcf`. The last column is measured by
`cargo test -p logstep-output --lib real_campaign -- --ignored --nocapture`, which runs the leader's code on one wave of 8,000 nodes, with 10,000
samples, CRAM files of 200 GB and a VCF of 2.4 TB. Its notes are a model of the campaign's, 36 bytes a sample, and it writes no part's bytes.

| What | Grows with | 8,000 nodes, 10,000 samples |
| --- | --- | --- |
| The answers to a reduce, and the manifest | Nodes + F | 4.4 MB |
| The orders to assemble | N + F | 5.0 MB, over eight branches |
| The answers to those, and `checksums.tsv` | Nodes + F | 2.4 MB and 2.9 MB |
| The leader's memory for all this | N + F, and 16 notes | 73 MB, the test's own included |
| Notes that the leader reads, on 8 threads | N times samples | 2.9 GB and at most 16 CPU seconds; a tenth of that for 1,000 samples |
| The seal | The job's tables and warnings, so samples | About 1 MB, by estimate |
| A node's table | Its own bytes: 16 for each MiB | 5 KB |
| Files in the state folder | Hosts times phases, + F, + up to 10,000 parts a wave of a `part-*` output | |

The campaign's merged note has about 1 KB for each sample, and up to two entries of the index for each 16 kb of the genome: 18 MB in all, [as measured](real-counts.md) with the job's own notes.
A wave is as large as the cluster's memory, so the real last stage has a few. Each adds half a megabyte to the orders, which would
pass 16 MiB on one branch at about 250 waves. Python's note has 16 bytes for each 4 MiB task of the next step.

With real processes, 3,000 threads and 20,000 samples, 40ce9da was in its ninth epoch when we stopped it after 70 s. Now that job ends in its first epoch.

## The serial steps that remain
These are estimates for 1,000 samples, with storage at 100 GB/s and 1 GB/s for one thread.

| Step | Who | Cost |
| --- | --- | --- |
| `Job::finish`: the index, and comparing each pair of samples | The leader | 500,000 pairs of 256 numbers, well under a second. The loop alone took 4 CPU seconds for 10,000 samples |
| Joining the VCF of 242 GB | 3,600 nodes, 64 MiB each | Read, written, and read back: 7 s. All write one file, so on Lustre its folder must be striped widely |
| Reading each CRAM back before it is linked | A node that wrote it, one thread a file | 200 TB, or 35 minutes: a fifth of the time that the input takes |
| [The last check](last-check.md) | The leader | About four requests for each of 5,000 files |
| The same, if the leader dies after the seal | Any host | It also reads the VCF, on 16 threads. Before, it read every CRAM too |
| `logstep verify` | One process, 16 threads | Every byte: hours for the CRAM files |

Reading back is the one cost here that matters. We keep it, because a part lies on storage for hours before the seal, and the
first promise covers that time. A new epoch [goes on from a bookmark](last-check.md#reading-back-across-epochs).

### Round trips after the seal
With 5,000 files on MooseFS, 2 ms away, the server idled for 35 s after the seal: 17 s to delete the parts' first names, 13 s for the last check, and 4 s to clear up. We had assumed that 16 threads made all that parallel.

| Cause | Change |
| --- | --- |
| A client holds a folder's lock while it deletes a file there, and the threads took the names folder by folder. That is 3.4 ms a file. | The folders take turns. Bookmarks lie in 16 folders, for the same reason. |
| The 256 folders of evidence were listed one after another. | Side by side. With each call delayed by 2 ms, `verify` of 1,200 samples fell from 4.35 to 2.1 s, in two runs each. |
| Each file's date is looked at twice. | On 64 threads, in an output of over 1,000 files. |

Only the second was timed alone, since this machine cannot delay packets. Leaving out the second look would save as much again, but it is what finds a file that changes while the others are read.

## A bug on the way
Python's `index.json` listed the size of each part, but past 10,000 parts the engine joins them into fewer files, so the
result could not be read. It now takes the sizes from `checksums.tsv`.
