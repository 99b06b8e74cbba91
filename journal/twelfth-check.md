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
| 6810016 | A host with a wrong mount exited 1 | [A stated limit](bugs/new-errors-first-look-fails.md): it had started on that mount. The judge looks only at a host's last fault, and is unchanged |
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
| 4 | A job could not resume if a finished sample's lanes were gone, and a row above it was added or dropped | Revisions, and then by hand | Open |
| 5 | **A wrong answer on NFS 3 and 4.2.** A launch just after another machine had renamed or added a file missed that, and exited 0 with the old output | By hand | Open |

The histories on NFS missed 5. They are probably so slow that the client's cache expires between an edit and the next launch.

Under Slurm, three of four tasks were once signalled before they had met. The fourth was still waiting after five minutes, since half of the hosts must come. The case now strikes at most once before the first epoch.

Three failures were mistakes of the new judge. `--overwrite` rightly publishes an output that a killed launch has sealed. `--reuse` rightly keeps the lanes that a pattern has lost. And 0.1.0 names read groups otherwise.

## What held by hand

| What | Runs |
| --- | --- |
| Sheets, targets, PAR files and pedigrees as people and spreadsheets save them. None was misread in silence | 194 |
| Linked evidence whose source is damaged, deleted or replaced while hosts die | 24 |
| Large samples whose files are damaged before the seal, most under a stream of failures | 5 |
| The guide for consortia on a made-up family, with a known deletion, duplication and false father. Also `--padding`, `--input-reference` and `--mix-callers` | 2 |
| The README and the examples' scripts, after `pip install` from a fresh clone at e29856b0 | 1 |

## Changed tests

No test has been deleted since 5d5d6d5f. Of [those that were steadied](steady-tests.md), three are weaker, and none of them is a fault test. The bound on bytes moved at 6x counts one thread's reads,
a dry run's advice on memory is tried on one node, and a refused job may leave `waiting`.

The histories' judge now takes a job for finished if `status` says that it only awaits its rename, as after a kill just after the seal.
