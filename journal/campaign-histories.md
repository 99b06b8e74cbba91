# Histories of a campaign

## The problem

`check/check.py` strikes one unchanging job with faults. But 0.2.0 replaced what happens *between* launches: how edits of the sheet, chores, moves and upgrades
meet saved work. A mistake there gives a stale sample with status 0, or quietly aligns a finished one again, and neither would have shown.

## The method

`check/campaigns.py` knows nothing of the code, and its author wrote none of the product. A seed draws a project of 4 to 10 patients, mostly with `--cram --gvcf`, and its life:

1. Up to three launches on one to five hosts, each under a stream of kills, pauses, SIGTERMs, joiners and chores, or with a host that lacks a mount. Each is then killed or stopped.
2. Edits and chores between the launches. If the job is refused, the user does as the message says, and gives `--overwrite`.
3. A launch to the end, and a rerun.
4. More edits, and all of that again, in the same place or with `--reuse`.

0.1.0 begins a quarter of the histories. Every host and node is a process. Each command, signal, line of stderr, status and output is recorded, and a judge reads only that record.
It then doctors each clean record in ten ways, and must object to each.

**The answer** is that of `--serial` from scratch, on the project as it then is. After an upgrade, 0.1.0 aligns from scratch the samples that the VCF's header gives it, and
`--serial --reuse` adds the rest.

**Whether a lane is aligned again** is seen by a preloaded library, since the report is the program's own word, and a killed launch leaves none.

| Sign of aligning | Outcome |
| --- | --- |
| A lane is read | No: a lane in doubt is read for its checksum |
| A thread named `map` reads it | No: 16 histories failed falsely, since those threads also verify reused samples |
| A thread reads one mate while its last descriptor is the other's | No: another thread may have been given that descriptor |
| A thread reads one mate while the other, which it has just read, is still open | Kept. A history fails unless every lane was seen so once |

The library also makes reads and `fsync` slow, so that a job of one second's CPU lasts long enough to meet its faults.

Which tasks are saved cannot be seen, only how many. So the judge counts: after a launch that left N tasks unsaved, at most N lanes of unedited samples are ever aligned again.
That is exact for a finished job and for whole lanes, and lenient for sliced ones.

## The tally

Seeds are from 5,400,000, each used once, on three cores of a crowded machine. No history gave a wrong answer. A history has about 9 launches, 30 commands, 9 faults, 6 edits and 5 chores.

| Commit | Histories | Held | The others |
| --- | --- | --- | --- |
| 7e1d3588 | 44 | 44 | No chores or hidden edits yet |
| 2a55fb5a | 93 | 81 | 3 of find 5, and 1 of find 7. In 7 the library missed 0.1.0's reading, and in 1 it probably took a checksum for an alignment |
| bbe81d6a | 71 | 69 | In 2 the library missed a lane that was replaced as it was read |
| 9150399a | 61 | 60 | Find 9 |
| 904dca4a | 44 | 44 | |
| a3c0f3be | 113 | 112 | Find 14 |

Five earlier batches, which served to mend the driver, are not counted. They showed finds 1, 2, 5 and 6.

`check.py` ran 29 schedules at bbe81d6a and 33 at 904dca4a, on MooseFS and ext4, with cuts, power cuts, damage and wrong mounts. One failed, for find 10.
Before that, all of 13 had failed for two stale assumptions of its own: that `evidence/` has no subfolders, and that a finished job keeps no receipts.

**Real reads,** at a3c0f3be. 24 people of the 1000 Genomes Project, on chromosome 20, with `--cram --gvcf`, on four hosts. The job was killed with 10 tasks saved. A finished sample's row was dropped,
another was added at the top, and the project was moved. On three hosts it then aligned just the 15 other samples, and its 101 files equalled those of `--serial`.

## What was found

| No. | Find | Kind | Found | Now |
| --- | --- | --- | --- | --- |
| 1 | A finished project that had moved was refused on all hosts but one | False failure | Histories | Mended |
| 2 | SIGTERM to the only member also ended a host that was rejoining | Lost host | Histories | Mended |
| 3 | `--overwrite` deleted the only CRAM of reads whose files were gone, or partly gone | Lost data | By hand | Mended |
| 4 | Two hosts that lacked a mount outvoted one that saw an edit. A late host was not asked if the mount lay below `/dev` or `/run` | Wrong answer | By hand | Mended |
| 5 | A moved project with an absolute `--reuse` was refused. So was one whose finished samples' lanes were gone | Lost work | Both | Mended |
| 6 | 0.1.0's saved work was refused after an upgrade and then a restore | Lost work | Histories | Mended |
| 7 | A sample that was touched while half saved could never be reused | Lost work | Histories | Mended |
| 8 | `stream` missed a file that a task read through its own link or `/proc`, touched, or named absolutely in a copied project | Wrong answer | By hand | Mended |
| 9 | An `--overwrite` that is killed between its two renames, and then moved, publishes and exits 1 | False failure | Histories | Mended, with a test in `places.rs` |
| 10 | A host exited if its trial of tracing was killed | False failure | `check.py` | Mended, and not tried again |
| 11 | `stream` does not compare a file's mode, date or attributes, nor one that a task opens to append | Wrong answer | By hand | Outside the contract |
| 12 | A Python script turns a listing, a variable or stdin into a package's setting | Wrong answer | By hand | [Open](bugs/python/new-python-resume-mixes-what-the-script-makes.md) |
| 13 | `--overwrite` stops at a damaged file of the old output | False failure | By hand | [Open](bugs/samples/new-call-overwrite-stops-at-a-damaged-file.md) |
| 14 | A sample that `--reuse` took under a new name is not recognised once the project has moved | False failure | Histories | [Open](bugs/samples/new-call-renamed-reuse-after-a-move.md) |

Every wrong answer was found by hand, and most lost work by the histories. These attempts by hand found nothing:

- About 60 edits that keep size and date, in plain, gzip, BGZF and BAM files, whole and sliced, also with a file of the state folder lost or damaged.
- 591 clusters of neighbouring variants, whose haplotypes were rebuilt from the VCF and compared with the truth, with the gVCF, targets and chrM. 0.1.0 fails that widely.
- 22 oddly saved or truncated FASTQ files and sheets, 39 commands that fail or only seem to, 10 uses of `undo`, and 10 Python jobs that rewrite a file on three hosts.

**Not exercised:** `call` with gigabytes or on over ten hosts, NFS, Slurm, Lustre, an ordinary user, CRAM as an input, and `cases.py`. In histories, storage never fails, and lanes that 0.1.0 has read meet no chore but a move.
