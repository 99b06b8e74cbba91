# Delivering each sample as it finishes

Code: `Delivery` in `crates/api`, `coordinator/deliveries.rs`, and the engine's `output/delivery*` and `launch/deliveries.rs`. What a sample's folder holds is in `campaign/delivery.rs`.

## The problem
A campaign lasts days, and nobody got a CRAM or a line of QC before its last second. With one truncated file in 1,000, `--keep-going` saved 999 tasks and gave nothing for anybody.
A sample's files are complete once its group of stage 2 is saved. But they may be sections of several waves, their inputs have not been audited, nobody has read them back, and one seal ends the log.

## The output's own steps
A delivery is the audit, the joins and the links of the job's output, for the groups that have finished since the last one. One more step has nodes pack and rename a folder for each. So damage is confirmed and repaired,
and a long join outlives an epoch, with no new code. It leaves the usual bookmarks and second names, so the output joins nothing again, and in the same launch reads no file of over 1 MiB again.
A copy to another file system is a join of one part, so all nodes share it.

| Option | Outcome |
| --- | --- |
| One node delivers a sample as an errand, beside the waves | Not built. It would need its own audit, join, repair and blame, and one node would copy or read 200 GB. |
| A seal for each sample | Not built. Every reader of the log takes a seal for the end, and a withdrawn one would have to take a delivery back. |
| The leader packs the folders | Not built. A folder takes about 100 requests, and no phase is committed meanwhile. |
| **The output's steps, between waves** | Chosen. The map goes on meanwhile, but no wave does. |

The job's share is small. Reducers leave a *note* with a file, from which `qc.tsv` and the manifest are made. The same note gives the warnings that `status` shows, with or without `--deliver`.
A reused CRAM was linked in the last stage, which one bad sample holds up. Under `--deliver` stage 2 does that, at the price of checking it again after each edit of the sheet.

## A fence without a seal
A node may be paused before its rename, and wake after `--overwrite` has changed the sample. Each rename has one end in the epoch's outbox, and a later leader renames that before it delivers anything.
I first meant to leave parcels in the staging folder, for the usual sweep. But that deletes file by file, so a slow node could have published half a parcel, or the sweep could have followed one into the destination.

The record comes after the rename. A folder that is found in place and alike counts as delivered, and if the user has taken it meanwhile, [its stub tells](bugs/samples/deliver-folder-taken-before-its-record.md) that it has left.
Recording first would need a successor to finish or withdraw another launch's parcels, under settings that it may no longer have.

## What is the same folder
Not the same bytes: evidence has the inputs' stamps, and a CRAM's header names the build. The job compares settings, the caller's version and the inputs. It does so twice: against the sheet's files at the start, and between
the two folders' checksums of their reads if one is in the way at the end. The first is skipped for a folder that the log knows by the sum of its list, since the resume has checked those inputs.

Sites move finished folders to tape or to a hospital. So one that is gone is not delivered again, unless by `--overwrite`, as for a removed output.

`--reuse DIR --deliver DIR` is the natural command for a second release, and it could not resume: the first launch's folders became the second's inputs. A launch now notes which samples had no folder, and the job does not reuse those.

## Written once
Up to d638dbd3, `--overwrite` replaced a folder that differed. That took two renames with a trash folder between them, a shelf, a weighing of the shelf after every later output, an `undo` that swapped folders back in moved and
copied projects, and a check that the new folder was no step back. That check had to guess whose evidence was the later one, and three of the model test's wrong samples came of it. A clinic could also find other bytes under a name that it had already fetched.

| Option | Outcome |
| --- | --- |
| Replace, and keep the old one on a shelf | Removed, for those reasons. |
| Deliver the new one beside it, as `NAME.2` | Not built. `DIR/*/*.cram` would match both, and nothing would say which is right. |
| **Refuse, until the user has moved the old one** | Chosen. It costs one `mv` after a top-up. The refusal comes as the job is planned, so a mistaken `--overwrite` now costs nothing, and leaves nothing to undo. |

A sample whose work is saved may have lost its reads, so planning cannot hold a folder against them. It is then compared with the new folder, which is ready at once.
A folder of an earlier caller version stays under `--mix-callers`, though the output has a new gVCF. Move it to get that one.

The old folder's permissions leave with it. So an empty folder in its place passes its own on, and a linked file is closed as the old output's is, before it appears.
Planning knows of a new name only by the rows. If the files have changed places instead, the delivered file is closed with the output's, at the end. A copy is then not closed.

## When to read back
With storage as the limit, the output's reading took the last 10 s of a job, after 18 s of waves in which the server's sending side was half idle.

| Option | Outcome |
| --- | --- |
| Read each file as its sample ends, in every job | Not built. Storage that is busy with the input gains nothing, each later launch would read it again, and a bit that flips in the next days would pass. |
| **Read large files once the last task is dealt** | Chosen (`coordinator/unread.rs`). They only leave bookmarks, so no step waits for them. |

For eight gzip pairs on six hosts of the rig, with MooseFS at 50 MB/s and three busy cores, the server's last stretch of pure reading fell from 10 s to 4 s at a third of the rate. It served the same 2.64 GB. That is one run each.
A file that is over four times one node's share is now read by all nodes, as joined files were.

Each folder gets the output's last check. That reads all of any folder under 128 MiB, so the same job with `--deliver` was served 3.15 GB. For a while a folder's check went by the bookmarks of a moment before instead, which [let damage through](bugs/samples/deliver-date-that-moves-late.md).

## What the independent check found
- The first version trusted any whole folder of a sample that the ledger had delivered. After a resume with another `--deliver`, that could be another person's. Hence the sums of the lists in the log.
- On a cluster, a reused CRAM lost its note, so its folder's manifest denied having one. My tests compared everything but `evidence/`, and never reused such a folder in its turn.
- Equal checksums of the inputs passed for equal reads, though the sheet had paired the files otherwise. The windows of the two folders are now compared too.
- A damaged folder went round the guard on a sample's only CRAM, a new job adopted an edited folder, and a setgid destination's group could not read links.
- A launch that was to fail under `--keep-going` did so while deliveries waited for a host with other mounts to look at the inputs. It now waits with them, under the output's limit.
- Once a delivered sample's reads were deleted, any row added or dropped above it stopped the job for good. Its listing was known by a digest that included its line numbers.
- The CRC-32 of a CRAM file [told only its blocks' sizes](checksums.md).

## What it costs
On the rig as above, with a later build, the job with `--deliver` was served 2.75 GB, and took 1.34 times the floor.
Each sample takes about 110 more requests: 5,000 samples of 3 kb took 12.5 s against 4.6 s on three busy cores. It was 30 s while each folder's check started a thread for each file.

- An edit of the sheet restarts stage 2. So gVCFs and evidence lie on storage twice, until the output takes the delivered ones instead (`output/delivery/twins.rs`). It does not for a sample of several waves.
- A delivered file keeps its date, so the leader's last check reads each one of under 1 MiB.
- Damage that moves no date goes unseen between a sample's delivery and the output, within one launch. `verify` finds it.
- A job that 0.1.0 has begun cannot deliver, since its stage 2 is one group.

## How it was checked
The simulator's seeds from 700,000,000,000 deliver, and judge each rename into the destination. `file_sweep` fails or kills each call that delivers a folder.
Eleven campaigns of 24 samples on three hosts got a kill or a pause every 1.5 to 5 s, with links, joins or copies. Each folder passed `verify` as it appeared, kept its inodes and dates, and equalled `--serial`'s.
