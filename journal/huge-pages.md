# Huge pages for the index

*Pages are now asked for [16 at a time, on several threads](whole-genome.md), and [filled through a mapping](idle-cores.md).*

**The problem.** 32 nodes on a one-core machine took twice the alignment CPU that we expected. The aligner reads
its index at random, and a memfd comes in pages of 4 KiB: half a million for 2 GB, far more than a processor's TLB holds.

**What we do** (fc558e5). While a shared file of 16 MiB or more is filled, a thread of the host asks for huge pages
with `MADV_COLLAPSE`. A node moves the aligner's mapping to a 2 MiB boundary. It takes both: a small C program's dependent
reads over a 2 GB memfd took 2.3 s in small pages, 2.2 s collapsed but at an odd address, and 1.35 s aligned too.
hugetlbfs or `shmem_enabled` would need an administrator, so we tried neither.

## The gain

dd0b7cf against e6771b3, three alternating rounds on 32 nodes of a quiet 32-core virtual machine, with new data. Each
cohort's six VCFs were identical, and scored against the truth. The figures are in `bench/results/huge-pages.json`.

    bench/campaign --baseline OLD --no-serial --genome-size 893M --targets 6M --patients 8    # and 12M, and 1M

| Genome | Pages | Seconds | CPU seconds aligning | Loading the index | Over the floor |
| --- | --- | --- | --- | --- | --- |
| 893 Mb (2 GB index) | small | 30.4, 30.5, 32.7 | 846, 845, 913 | 1.79, 1.96, 1.78 | 1.14 to 1.15 |
| | huge | 22.7, 25.3, 22.3 | 632, 693, 624 | 1.21, 1.50, 1.19 | 1.14 to 1.16 |
| 12 Mb | small | 87.5, 76.0, 67.6 | 2,477, 2,135, 1,895 | 0.07, 0.06, 0.06 | 1.13 to 1.14 |
| | huge | 82.0, 69.8, 58.4 | 2,272, 1,925, 1,602 | 0.08, 0.05, 0.05 | 1.15 to 1.17 |
| 1 Mb | small | 4.76, 4.81, 4.71 | 123, 125, 122 | 0.01 | 1.23 to 1.24 |
| | huge | 4.52, 4.66, 4.74 | 118, 121, 122 | 0.01 | 1.23 to 1.24 |

That is **1.34 times the speed on the 2 GB index** (1.21 to 1.46), 1.09 at 12 Mb, and nothing sure at 1 Mb. The machine
grew faster during the 12 Mb rounds, so compare only within a round; the build with huge pages ran first in each.

- The kernel, 6.18 with `shmem_enabled` at `never`, granted 1,946 MiB of 1,948 in every run. Nodes mapped about 1,700
  that way. We align only the largest of the three files.
- Loading costs no more. `logstep bench allgather` of 2,000 MiB took 1.43, 1.51 and 1.35 s against 2.00, 2.02 and 2.11 on
  one host. On 8 loopback hosts it took 3.53, 3.38 and 3.10 s against 11.74 (unexplained), 3.42 and 3.16.
- **The ratio to the floor got worse** at 12 Mb, since the floor is aligning, and only that got faster.
- The separate timing of the aligner does not flatter us here. It maps the index from ext4, whose cache gave it the
  same 50 MiB of huge pages as the job's at 12 Mb. Where a file system does not, it will. By that timing we are at 1.25 to
  1.41 times the floor at 12 Mb (1.43 to 1.53 before), and 1.12 to 1.38 on the 2 GB index.

A crowded machine gains more. With 32 nodes and 16 spinning processes on 8 cores, four patients took 32, 36 and 37 s, and 64,
61 and 66 s with huge pages forbidden to the process. Aligning took 68 to 79 CPU seconds against 151 to 166.

## Doubts

**Getting the pages can outlast the load.** One virtual machine, which hands free memory back to its host, gave as little as
150 MB a second, so short jobs ended with part of the index in small pages. At a load of over 100, one such job took
over 60 s and was stopped, between runs without huge pages of 32 and 16 s, and another took 38 s. We could not
repeat it. A node may have to wait for a page
that is being moved, so we cannot rule the change out.

We guessed that the cost was in asking a thousand times, since each request visits every core. Asking for 128 MiB at a time
gave no clear gain: 32 and 39 s in the first two crowded rounds above. It was not kept.

A host that abandons a launch in mid-load keeps that copy until the thread has been through it. Machines whose
memory is too fragmented to give huge pages, and kernels before 6.1, were not tried; a process that is refused them runs correctly.

## Safety

The pages are moved while they are written and sent. In 78 jobs, five hosts loaded a new file of 16 to 400 MiB, and three
of them were killed, restarted or paused from the first half second on. Every task compared its host's copy with the original:
378 copies, no difference, and every output right. The `loading` tests do the same with 160 MiB.
