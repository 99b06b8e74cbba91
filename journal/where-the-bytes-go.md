# Where the bytes go

**The problem.** `bench/mix` gave 1.89 for the traffic over FASTQ and 2.44 for the passes over a CRAM input, where an earlier count had given 1.19. Nobody knew why.

We traced each read and write of f27e194a, and added them up by file. The job is the mix's 6 million pairs on 400 Mb (seed 7311) with `--cram --gvcf`, from a disk. Each column is one run. The sizes are 1,002 MB of FASTQ, 698 MB of BAM and 242 MB of CRAM.

| Over the input's size | FASTQ with `--deliver`, one host | The same on two hosts | BAM, one host | CRAM, one host |
| --- | --- | --- | --- | --- |
| The input | 1.02 | 1.02 | 1.01 | 1.03 |
| Strays, written and read | | | 0.05 | 0.14 |
| **Passes over the input** | 1.02 | 1.02 | **1.07** | **1.17** |
| The output, written and read back | 0.55 | 0.55 | 0.79 | 2.26 |
| The output, read again after the seal | 0.27 | 0 | 0.39 | 1.13 |
| Saved evidence | 0.03 | 0.03 | 0.04 | 0.11 |
| **All** | **1.87** | **1.59** | 2.28 | 4.67 |

- **2.44 and 1.19 count different things.** `bench/mix` subtracts the output twice, but a job on one host moves it three times. Its sum gives about 2.4 here too, of which 1.17 is the input's.
- With the slices of 12 MiB that a whole genome gets, the CRAM passes 1.14 times. The strays are the rest, so **1.1 is missed** for CRAM, and met for BAM.
- An input on tmpfs is read twice, since its dates cannot be trusted. We met that again, as a traffic of 2.88.

## Why a lone host still reads its output twice

| Option | Traffic | What came of it |
| --- | --- | --- |
| Drop the reading after the seal | 1.59 | Not built. It [finds bits that flip](bugs/storage/known-11-damage-after-the-last-reading.md) after the first. `--trust-dates` does drop it |
| Drop the first reading | 1.59, but only without `--deliver` | Not built. A folder must be read before it is delivered, and a successor trusts the seal's word that the files were read |

**1.5 is missed on any number of hosts.** It needs an output that is a sixth smaller, or a reading back that skips some bytes.

## What a CRAM's 20.2 bytes a read are

| Qualities | Names | Mismatches and clips | `MC` | Mates' distances | Positions | Flags and lengths | `NM` | Others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9.99 | 5.48 | 1.64 | 0.63 | 0.51 | 0.47 | 0.66 | 0.23 | 0.56 |

The goal of 17 was samtools' size of other reads, whose qualities took 8.6. [On the trio](whole-containers.md) samtools is 1% smaller than we are. Qualities and names are 15.5 by themselves, and CRAM 3.0 has no better codec for them that is quick.
We thought of leaving out a second mate's name. Only htslib is known to us to fill that in, so it was not tried.

## The time of each way in

CPU seconds of the same jobs, in single runs on three cores of a crowded machine. The small job has the first 200,000 pairs, and its time is user time alone.

| | gzip FASTQ | BAM | CRAM 3.0 |
| --- | --- | --- | --- |
| 6 million pairs | 59.3 | 63.7 | 67.6 |
| 200,000 pairs | 2.0 | 2.2 | 3.0 |

A CRAM's largest extra cost is decoding rANS, at 8% of the job.

## In little memory

With 512 MiB a thread, the CRAM input passed **27 times.** A chunk of 48 MiB did not fit its sorter, so every read went to storage and back as text.
By the sorter's share, that started below about 0.9 GiB a thread. A sliced BAM was one chunk, so it would have started below about 1.3 GiB. That was the worst gap, and no benchmark showed it.

| Option | What came of it |
| --- | --- |
| Chunks as large as the memory allows | Not built. The output CRAM's bytes depend on where batches are cut |
| Pairing in file order, with a table of waiting reads | Not built. It would spare the sort, but a shuffled file needs the sorter anyway |
| **Chunks of 8 MiB** (`bam/chunks.rs`) | Chosen. At 512 MiB a thread, the CRAM passes **1.17** times and the BAM **1.07**, in one run each |

- Smaller chunks part more mates, so a slice now pairs its strays among themselves before it writes them. They fell from 16.4 MB to 15.9. A third stray of one mark then fails its sample, since no task need see all three.
- A BAM's chunks are held while its start is only a guess. What does not fit is skimmed, and inflated again later.
- Misfits and primers are judged at a slice's end, so that a small chunk does not decide.

Below about 200 MiB a thread the chunks still spill. And by estimate, the 64 tasks that pair a whole genome's strays spill them once at 2 GiB a thread, which would add 0.13.

These are the CPU seconds of release builds before and after, on three cores of a very crowded machine. The cohort's records were the same in every run.

| | Before | After |
| --- | --- | --- |
| CRAM, in turn | 94.7, 70.9, 75.1 | 84.8, 79.0, 88.0 |
| CRAM, both at once on the same cores | 87.7 | 83.6 |
| BAM, in turn | 73.3, 67.4, 86.1 | 63.7, 66.8, 62.0 |

A CRAM's user time was higher in all three turns, so we ran the two at once, and their profiles were alike. We take the CRAM's time for unchanged, and the BAM's for a little less.

The later build also reserved a container's longest columns at once, since a count of allocations had shown them growing. The trio's job took 15.8, 23.7 and 21.0 s with that, and 14.7, 20.1 and 16.2 without, so it was left out.
