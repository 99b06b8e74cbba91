# Scale on one machine, at 0.2.0

Code: `bench/many-hosts`, `bench/rehearsal` and `bench/release`. Every run that ended had its answer checked, and all were right.

**The problem.** 0.2.0 replaced how work is saved, how inputs are checked and how failures are met, and had not been run at these counts. We wanted to know what grows with hosts squared,
with hosts times waves, with lanes, and with samples squared.

**How we counted.** `bench/harness/file_server.c` is preloaded into every process. It counts opens, `stat`s, listings, syncs, renames and removals, and makes all hosts share one rate.
We first took its counts for complete. Then `strace` of 4,000 lanes showed what bypasses libc: two `stat`s of each input file, and a quarter of all other requests.
The tables have the counts as taken, and only the last section corrects them. A *crowded* machine had a load of 150 to 350 on its 32 cores, so its times mean little.

## 1,000 hosts

`bench/many-hosts --seed 5411`: 500 patients in 1,150 MB and 7,693 lanes, with 299 MB of output. At 25 MB/s, the input and twice the output take 70 s. Times are from the first epoch.
A fault is a kill or a pause, and every fourth hits the leader, which is harsher than [the earlier streams](streams-of-failures.md#figures).

| Hosts, and a fault every | Commit, machine | Seconds | Requests | MB read, written | Most files | Waves | Network GB | Connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000, calm | aca7d76c, quiet | 74 | 119,702 | 1,482, 349 | 8,403 | 6 | 5.4 | 70,324 |
| 1,000, 10 s | The same | 115 | 200,780 | 2,373, 456 | 8,731 | 12 | 10.7 | 491,093 |
| 1,000, 5 s | The same | **Given up at 200** | | | | | | |
| 250, calm | 2949751a\*, crowded | 81 | 79,964 | 1,480, 348 | 7,041 | 8 | 2.3 | 12,225 |
| 250, 10 s | The same | 111 | 149,267 | 1,691, 598 | 10,867 | 24 | 4.0 | 55,453 |
| 250, 5 s | 92c12f3a, crowded | **Given up at 300** | | Over 4,150, 1,006 | | | | |
| 250, 5 s | 2949751a\*, crowded | **Given up at 300** | 321,186 | 2,432, 2,945 | | | | |
| 1,000, calm, seed 5401 | 5d5d6d5f, load 700 | 182 with the start | 132,875 | 1,505, 350 | 8,963 | 5 | 6.0 | 88,786 |
| The same | 74314151, load 600 | 193 with the start | 401,950 | 3,193, 333 | 9,105 | 10 | 6.4 | 82,713 |

\* Here and below, that is a build with this page's two fixes, a few commits before 2949751a.

Three more runs gave no figures. On the quiet machine our own limits of 130 and 215 s, which included making the data, cut off 74314151 both calm and with faults.
And 1,000 hosts with a fault every 5 s drove the crowded machine to a load of 1,700. A new epoch then took 20 s, nothing was saved in two minutes, and we stopped it.

- **A host costs 53 requests,** two files and 56 KB/s of messages, by the difference between 250 and 1,000.
- **Packs no longer grow with hosts times waves.** Six patients of 1 Mb at 60x, in eight waves, made 146 packs on 32 hosts and 175 on 128.
- **Saves of unfinished samples do grow with hosts times phases.** With a fault every 5 s, 47 phases on 250 hosts left 2,876 files of pairs and 3,694 of receipts. The receipts outlive the job.
- **An epoch costs each host new connections:** 17 among 250, and 42 among 1,000. With the work that it repeats, an epoch of 1,000 hosts took 94 s of CPU, which is 3 s of this whole machine.
  So one machine overstates what a failure costs 1,000 real hosts. Its requests hardly grow: 6,900 and 8,100.

### Small files were read back without end

In the first run of 250 hosts with a fault every 5 s, all stages were saved after 127 s. The next 170 s went on reading the output back, again and again.
A file of up to 1 MiB had no [bookmark](last-check.md#reading-back-across-epochs), so all 2,500 had to be read in one epoch, and that takes 12 s.

| Option | Verdict |
| --- | --- |
| A bookmark for every file, always | Four more requests for each small file, in the step that round trips already limit |
| One for a file whose date is a whole second, as an earlier reading leaves it | On Lustre and MooseFS every date is |
| One note for a node's whole share | The shares change with every epoch |
| **One for every file, once two hosts have been lost** | Chosen |

`--hosts 32 --patients 220 --rate 12 --every 5 --seed 5412`, once each on the crowded machine, took 258 s before and 102 s after. Its reads fell from 2,830 MB to 829. Calm, it takes 67 s and reads 650.

**What is left.** The second run of 250 hosts had the fix, but reached its output only at 295 s. It shared its cores with a test suite, and wrote three times what the first had.
We take it that slices of saves kept being lost, but have not shown that. The 1,000 hosts were not run again, so we do not know whether this bug is what stopped them.

### 250 hosts, and a loss every 5 s

`bench/many-hosts --hosts 250 --every 5 --seed 5411`, once each, with development builds. Every file equalled the serial run's. The machine had a load of 60 to 90, and in the last run of 170 to 330, when one host was excluded.

| Cohort | Commit | Seconds | Faults | Phases | MB read, written |
| --- | --- | --- | --- | --- | --- |
| 500 patients of 100 kb | 52e3c77f | 115 | 22 | 37 | 1,932, 793 |
| 6 patients of 6 Mb, each spread over all hosts | An early form of 027574d0 | 136 | 27 | 31 | 1,582, 1,284 |
| 500 patients again | Soon after 027574d0 | 430 | 85 | 95 | 3,256, 2,258 |

In the second, the first phase was saved after 49 s, and no later one took over 11 s. In the third, the first came after 37 s, and the longest gap was 20 s. We have not told its load from the changes before it.
The first is of a build before [stints](stints.md), so those are not what made it end. We take it that the two runs above were given up for their machine's load of 150 to 350, but have not run their builds again.

## Ten million lanes

`bench/rehearsal --only runs --nodes 8 --seed 54101`, crowded, as in [the first rehearsal](real-counts.md#measured). The counts are of 5d5d6d5f.

| Patients x lanes | Requests | MB read, written | State files | Phases | Largest message | Slowest tick | Leader's MiB: 6922c98, 5d5d6d5f, 2949751a |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 x 100 | 264,953 | 474, 479 | 50 | 3 | 0.07 MiB | 6 ms | 33, 104, 91 |
| 1,000 x 1,000 | 2,098,410 | 1,209, 1,223 | 109 | 9 | 0.06 MiB | 26 ms | 90, **624**, **284** |
| 1,000 x 10,000 | 20,331,342 | 9,779, 8,505 | 2,523 | 70 | 0.07 MiB | 50 ms | 167, **2,288**, **630** |
| 10,000 x 100 | 2,580,536 | 4,381, 4,394 | 193 | 20 | 0.58 MiB | 21 ms | 124, **535**, **328** |

**The leader's memory had grown fourteenfold.** We suspected the notes. But it rose and fell for the last 65 s, on the leader alone: [the audit of receipts](receipts.md) decoded eight phases
at once, each of about 140,000 lanes. It then read them all again, to find what was in doubt. It now takes no further phase once it has 32,768 tasks, and makes no second pass if nothing is in doubt.
The two changes were not measured apart.

**The goal of 256 MiB is still missed.** The leader holds one phase's receipts, and 16 bytes for each input file, which is 320 MB. Each epoch also begins that pass anew, so by our reading
a job of this size cannot end while hosts are lost more often than the pass takes. The remedy for both is to divide the files among the nodes by their hashes. [Both were later mended](memory-axes.md#ten-million-lanes) in another way.

## 100,000 samples

`bench/release --seed 5403` at 5d5d6d5f, crowded, on four nodes of 1 GiB. [The last rehearsal](release.md) had genomes too short for kinship and `--cnv`. Those need 180 heterozygous SNPs
and 32 kb, which at a real density of SNPs would have been some 150 GB of reads. So each genome has a second contig of 41 kb with dense SNPs, at 12x, and all reads take 7.6 GB.

| | Samples | CPU s | Requests a sample | GB read, written | Fullest folder | Largest message | Slowest tick | Largest node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The first release, from reads | 90,000 | 1,189 | 14 | 32.0, 26.9 | 8,190 | 3.4 MB | 37 ms | 1,050 MiB |
| The new batch, with `--cram --gvcf --deliver` | 10,000 | 142 | 154 | 2.4, 0.8 | 40,000, in `samples/` | 1.1 MB | 26 ms | 398 MiB |
| The second release, from evidence | 99,500 | 952 | 24 | 23.5, 22.1 | 8,153 | 8.2 MB | **123 ms** | 919 MiB |
| The same from scratch | 99,500 | 1,471 | 13 | 31.6, 25.3 | 8,205 | 4.0 MB | 34 ms | 905 MiB |

The second release equalled the run from scratch, and every delivered CRAM, gVCF and index equalled a serial run's. Of 20,599 carriers of a deletion, 199 were missed, and nobody was called falsely.
Of 9,903 twins, 305 were missed, and no strangers were listed. The six misses that we looked at were the fixture's fault: in one person of 50, both haplotypes had reads at the same places,
so half were duplicates. That is mended, but the full size has not been run since.

- **Kinship's bytes grow with the square of the samples,** [as designed](kinship.md): each sketch goes to 195 tiles. Here that is about 20 of the 22 GB written, since the genomes are tiny.
  Whole genomes will not notice it. In a panel of 100,000 samples it will be most of the traffic.
- **A delivery costs about 100 requests,** for a sample that otherwise takes 60.
- `report.html` has 42 MB, and `logstep_mqc.json` 58 MB. We did not try to open either.
- In a trial of 2,000, seven of 399 carriers of a deletion 4 kb from a contig's start had it called from the start on. We did not find out why.

## At the real size

These are extrapolations, with the requests that bypass libc added.

| | 8,000 hosts, and ten million lanes of 1,000 genomes | 512 hosts, and 10,000 genomes added to 90,000 |
| --- | --- | --- |
| Requests for the input files | 60 million: 5,600 a second over three hours | 60,000, with one pair each |
| For the hosts | 0.6 million | 36,000 |
| For the samples | 80,000 | 2.1 million for the batch, and 3.2 million for the release |
| For one failure | Under 90,000 | About 10,000 |
| Files of output | 5,000 | 50,000 in the batch, 90,000 names in its delivered folders, and 99,500 in the release |
| Listings and receipts | 0.7 GB | Not counted |
| Bytes | The input and twice the output, times 1.05 | [0.9 PB](release.md#at-the-real-size), and 0.5 TB for kinship |

Both columns leave out the packs and stripes of large samples, which follow the bytes. All samples here were small.
