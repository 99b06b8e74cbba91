# A CRAM for each sample, written by many nodes

Code: `crates/jobs/cram`, `crates/jobs/genomics/src/cram`, and `Context::create_output` in `crates/api`.

## The problem
A sample's reads are sorted by thousands of reducers, and must end up as one indexed file whose bytes
do not depend on the cluster. A node may have only 32 MiB.

## Who writes the file
| Option | Outcome |
| --- | --- |
| Any reducer appends to a named file, and the engine joins the pieces | Our first plan, not built. The leader would hold a record of every piece: 8 million for the real campaign, each with its lines of the index. It also needs new rules for which pieces to make again after damage. |
| Reducers write straight into the final file | Not built. It writes each byte once, which no other option does. But offsets are known only when every reducer has compressed its share, and a node that wakes from a pause could write over its successor's bytes. |
| **Containers are ordinary values, under one key a sample** | Chosen. The first stage encodes them, and the last stage streams one key's values into a file. The engine needed one new call, and saving, damage and retries work as for any pair. |

The price is traffic. A container is written as a large pair, read back, written into the file, and
read once more by the check before the commit. See the figures below.

Large pairs travel as references, so the planner sees a sample's key as weighing almost nothing. The
keys of all files would have gone to one reducer. They are therefore spread among the VCF's keys.

## The reference
htslib's encoder reads a whole chromosome into each process: 250 MB, where a node may have 32 MiB.

| Option | Why not |
| --- | --- |
| No reference, or one made up from the reads | The file grows, and is not what people expect of a CRAM. |
| Show htslib a short contig, and patch the positions afterwards | Mates' positions are inside compressed blocks. |
| **Lend htslib a mapping of the contig in which only the bin is filled** | Chosen. It has no call for that, so 20 lines of C set its table of references. They are compiled against its own headers, so a change of layout cannot go unnoticed. |

The aligner's genome has only `ACGTN`, and GRCh38 has about a hundred other letters. A slice's checksum
over an `N` in their place would make samtools refuse the file. So `logstep index` also notes those
letters, with the MD5 of each contig.

## Duplicates
The caller drops duplicates read by read. A file must flag both mates alike, though they may lie in
different bins. So each read sends ahead a small *candidate*, with both ends of its molecule and its
pair's score. The two bins then see the same rivals, and agree without talking. On the test's sample the
count equals that of `samtools markdup`.

## Measured
`bench/cohort cram`: 16 samples at 30x over 2 Mb of chromosome 20, on 32 nodes. The input is 483 MB and the
index 205 MB. This is one run on a busy machine, so trust the bytes more than the times.

| | Output | Storage traffic over input + index + output | CPU time | Time |
| --- | --- | --- | --- | --- |
| Without `--cram` | 12 MB | 1.05x | 18 s | 1.7 s |
| With it | 114 MB | 1.30x (the goal is 1.4x) | 97 s | 9.8 s |
| With it, on nodes of 32 MiB | the same CRAM files | **10.5x** | 113 s | 14.9 s |

The index flatters that ratio: on a campaign so large that the index does not count, it would be about 1.4x.

Whole reads take 3.1 GB in the shuffle, 6.5x their size in gzip. Nodes that cannot hold their share spill it, which
explains the last row. Compressing each batch of reads before the shuffle is the next thing to try.

The seal lists a checksum for each MiB of each file. That is too much for a thousand CRAM files of 20 GB, and
should move into manifests as the parts' checksums did.
