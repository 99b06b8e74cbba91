# The twelfth check

This is the last [independent check](independent-check.md) of 0.2.0, against [the promises](../check/PROMISES.md). Its author wrote none of the program.

## The problem

The eleventh check ended with a run at 0470a2e0.

| Kind | Held |
| --- | --- |
| Histories, with 1,547 faults and 1,491 delivered folders | 183 of 186 |
| Schedules | 165 of 166 |
| Odd inputs | 70 of 70 |
| Large samples | 9 of 10 |
| Series of power cuts | 8 of 8 |
| Narrower reuses | 24 of 24 |
| Memory limits | 3 of 3 |

| Seed | Failure | Since then |
| --- | --- | --- |
| 6800167 | **A wrong answer.** After R1 and R2 were swapped, a delivered folder kept its old CRAM | [Mended](checksums.md) |
| 6800058 | With a host that lacked a mount, `--keep-going` failed before it had delivered | Mended |
| 6800157 | A host that joined as `--overwrite` ended exited 1 | Mended |
| 6810016 | A host with a wrong mount exited 1 | [A stated limit](bugs/control/new-errors-first-look-fails.md): it had started on that mount. The judge looks only at a host's last fault, and is unchanged |
| 6820003 | A lone host that was struck every second never finished | Losses now count across launches. A host must still live long enough to save |

The wrong answer came in the last minutes, after some 500 histories that deliver. It needed no fault, and nor had any other wrong answer of that check.
A history spends a minute on faults and makes a few edits, so it is a slow way to find such bugs. That check also left out NFS, Slurm and more than ten hosts, and took no history to MooseFS.

## What was added

| Option | Result |
| --- | --- |
| More seeds of the histories | 61 found nothing |
| The same histories on 11 to 40 hosts, on MooseFS and on NFS (`venues.py`) | Kept, though the first 28 found nothing. One on NFS takes 5 to 12 minutes, since the guest is emulated. With KVM it did not boot |
| `campaign.sbatch` on a real Slurm, under faults (`sbatch.py`) | Kept |
| **Many edits and few faults** (`revisions.py`) | Kept. A seed makes about 35 calls in 20 s. At 0470a2e0, 4 of its first 15 gave a wrong answer |

`revisions.py` keeps the study as a value, so an edit can be taken back. A twin folder never loses a file, so the answer is known while reads are gone.
Some studies give all lanes one name, size and date, which is how finding 2 came up.

## What it found

| No. | Finding | Found by | State |
| --- | --- | --- | --- |
| 1 | **A wrong answer.** With two outputs to reuse, one gave the evidence and the other a stale CRAM. The cause was that of 6800167 | Revisions | Mended |
| 2 | **A wrong answer.** `--reuse` could not tell apart lanes of one name, size and date. It kept the old CRAM after their `lane` cells were swapped | Revisions | Mended |
| 3 | After a sample's only library was given a name, each rerun of the finished job was refused | Revisions | Mended |
| 4 | A job could not resume if a finished sample's lanes were gone, and a row above it was added or dropped | Revisions, and then by hand | Mended |
| 5 | **A wrong answer on NFS 3 and 4.2.** A launch just after another machine had renamed or added a file missed that, and exited 0 with the old output | By hand | Mended. Ten such edits were then all seen |
| 6 | With lanes gone, a finished job's plain rerun may fail, though with `--overwrite` it exits 0. In one case `--reuse` had changed. The other's cause is unknown | Revisions 7100911 and 7100915 | Open |
| 7 | Lanes that are moved into another order of paths are reused, but a run from scratch would keep other duplicates. So the bytes differ | Revisions 7100912 | Open |

The histories on NFS missed 5. They are probably so slow that the client's cache expires between an edit and the next launch.

Under Slurm, three of four tasks were once signalled before they had met. The fourth was still waiting after five minutes, since half of the hosts must come. The case now strikes at most once before the first epoch.

Three failures were mistakes of the new judge. `--overwrite` rightly publishes an output that a killed launch has sealed. `--reuse` rightly keeps the lanes that a pattern has lost. And 0.1.0 names read groups otherwise.

## The tally at 66aee7a0

The seeds are from 224,800,000, with about ten runnable threads for each core. No run gave a wrong answer or lost saved work.

| Kind | Held |
| --- | --- |
| Histories, with 683 faults and 601 delivered folders | 77 of 77 |
| The same on 11 to 40 hosts | 16 of 16 |
| The same on MooseFS | 7 of 8 |
| The same on NFS | No verdict: both ran out of time. Two held at earlier commits |
| Revisions | 29 of 29 |
| Revisions that 0.1.0 began, judged by their reads and counts | 18 of 18 |
| Schedules | 82 of 82 |
| Under Slurm | 19 of 23 |
| Odd inputs | 22 of 22 |
| Large samples | 4 of 5 |
| Series of power cuts | 8 of 8 |
| Seeds of narrower reuses | 8 of 8 |
| Memory limits | 3 of 3 |

- In 224810000, all hosts were killed just after the seal. `status` still said that the job was running, and yet reordering the sheet took `--overwrite`. Nothing was aligned again.
- In 224845001, a lone host was struck every second, and had not finished after 240 s and 217 faults. So 6820003 is not cured on a crowded machine.
- The four failures under Slurm were the harness's. Since the watcher starts a Python script's engine, it took that engine for a node, and killed it. It now picks real nodes, and those seeds pass.

At 92c12f3a, 146 of the 148 scripts of [the old bugs](bugs/README.md) were right, six of them [adapted](replaced-tests.md#the-reviews-scripts). The others meet stated behaviour:
[damage after the last reading](bugs/storage/known-11-damage-after-the-last-reading.md), and `--overwrite` of a finished `stream`.

Not covered: Lustre, GPFS, real reads, more than 40 hosts in an allocation, and the examples in Rust and Nextflow.

## What held by hand

| What | Runs |
| --- | --- |
| Sheets, targets, PAR files and pedigrees as people and spreadsheets save them. None was misread in silence | 194 |
| Linked evidence whose source is damaged, deleted or replaced while hosts die | 24 |
| Large samples whose files are damaged before the seal, most under a stream of failures | 5 |
| The guide for consortia on a made-up family, with a known deletion, duplication and false father. Also `--padding`, `--input-reference` and `--mix-callers` | 3 |
| The README and the examples' scripts, after `pip install` from a fresh clone at e29856b0 | 1 |

## Changed tests

No test was deleted between 5d5d6d5f and 9aa9ae38. Of [those that were steadied](steady-tests.md), four are weaker, and none of them is a fault test. The bound on what four nodes read at 6x is looser,
a dry run's advice on memory is tried on one node, a Python step may print its progress, and a refused job may leave `waiting`.

The histories' judge now takes a job for finished if `status` says that it only awaits its rename, as after a kill just after the seal.
