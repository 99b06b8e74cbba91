# The last check of the output

Code: `crates/output/src/publish.rs` and `inspection.rs`.

## The problem
The independent check got a wrong answer with exit status 0 in 3 of 284 schedules. Each flipped a bit
in a saved part 30 to 100 ms before the job completed. A part was checked by its node and linked into
the staging folder. Then came a tick, two syncs, the seal, the report and the rename, and all that
while the saved name led to the output's bytes. On a cluster that is seconds.

Our wrong guess was that some such window exists in any design, so that it was enough to document it.
That is true of the instant before the rename. It was no reason to leave the window a hundred times
as long, nor to let saved data and the output be one file.

## Options
| Option | Outcome |
| --- | --- |
| Copy parts, and do not link them | Not built. It writes the output twice, and the copy has the same window. |
| Move parts into the staging folder | Not built. A node that wakes late would take a part from the new epoch. And the window only gets another name. |
| The leader reads everything again after the seal | Not built. A terabyte of parts would pass through one host, and the first would be stale before the last was read. |
| Check after the seal, and refuse | What a successor did before. It told the user to start a job of days from scratch. |
| Look at dates after the seal, and go back to work if need be | Chosen. |

## How it works
A node sets a part's modification time, its *date*, two seconds in the past, and then checks the part. Any later write moves the date, even
where the clock ticks once a second. After the seal and the report, the leader deletes the parts' saved
names, looks at each file's size and date, and renames. A file with another date is read by checksum,
and then all are looked at again. So a joined file, which was never read back before, now is. A small output,
of up to 1,000 files and 128 MiB, is read whatever its dates say. The seal has the date, so whoever finishes for a
dead leader makes the same check.

If the check fails, the folder is renamed to `.withdrawn`. A folder can be renamed only once, so the
file system decides between a process that publishes and one that withdraws, with no record. A withdrawn
seal is void, and the job goes on as after any damage: a joined file is joined again, and parts are
reduced again.

## Measured
A 9 MB `stream` job on two nodes, on a busy machine. A byte was overwritten at a random moment in the
60 ms after the staging folder appeared. There were 200 jobs for each cell, old and new alternately;
shown are the wrong answers among those in which the file was still there to damage.

| Damaged by way of | Before (8c6b4ab) | After |
| --- | --- | --- |
| Its saved name | 87 of 95 | 0 of 53 |
| Its name in the staging folder | 71 of 71 | 3 of 90 |

The three fell between the last look and the rename, about a millisecond. That cannot be closed: it is
damage to the output itself, a moment before it has its name. With thousands of parts the look takes
longer, as it is two requests a part. `crates/cli/tests/processes/sealing.rs` holds a leader just after
its seal, and damages files there. `check/` is unchanged by this.

## A second wrong guess: that a write moves the date at once
We measured on ext4 only. The next independent check did it on MooseFS, and got 5 wrong answers in 12:
the server moves a date up to 0.65 s after the writer's `fsync`. So on any file system that is not known
to be local, nodes now read parts past their cache, and the leader reads a small output again whatever its
dates say. For a large one it waits 2 s after deleting the saved names, and then looks at the dates. The
same attack then gave no wrong answer in 28. The price on a file server is one more read of the output,
and up to 2 s.

That check also had a stray file published, since the folder was listed before the report was written; it
is now listed last. A part that is missing from that list counts as damage.

## Thousands of parts
The last check is a few requests for each part, and the leader made them all, 16 at a time. With over 64
files, or over 256 MiB to read, the nodes did it, up to 40ce9da. Each deleted the saved names of
its share and looked at the files, and the leader only listed the folder and renamed it. The nodes also delete the
work behind the output, a folder each.

An output of 2,045 parts, from 4 hosts on MooseFS and a busy machine, alternately:

| Who checks | From the seal to the last exit | Packets from the leader's host, in the whole job | From each other host |
| --- | --- | --- | --- |
| The leader | 3.33, 3.35, 3.52 s | 22,200 to 23,400 | 11,400 to 12,600 |
| The nodes | 2.45, 2.86, 2.62 s | 15,600 to 15,900 | 13,400 to 14,400 |

Two seconds of each are the wait for dates. Beyond 10,000 parts, consecutive ones are joined into one file,
which writes them a second time.

That gain of 0.7 s cost a second way to make the check, which the model checker never ran, so we gave it up. Now whoever
publishes calls `inspect`, and `logstep verify` and a rerun use its pieces. The nodes only read back a large joined
file beforehand (`output/joining.rs`). If one finds anything amiss, `inspect` reads that file itself, so no one host's word
withdraws a seal.

## What is left of the window
The independent check's seed 12013 flipped a bit in a part whose saved name had been deleted by the time of the write. A
write through a descriptor that is already open can land after any check, and after the rename too. So that cannot be
closed, but it can be found: the output holds [its checksums](output-at-size.md), taken as the bytes were written.

A bit that flips on a disk moves no date, and on a local disk we used to trust dates even for a small output. In a 9 MB `stream` job, we
changed a byte in the staging folder and put the date back, within 30 ms of the part's appearing there. Of 100 jobs each, alternately, 40 were hit in time:

| | Wrong, with status 0 | Of those, named by `logstep verify` |
| --- | --- | --- |
| 40ce9da | 40 of 40 | It has no such command |
| Now | 3 of 40 | 3 |

For a large output such a flip goes unseen from the time that a node has read the file back, until somebody runs `verify`.

## Reading back across epochs
The real campaign's CRAM files are 200 TB, or 35 minutes of reading, and every new epoch began that again.

| Option | Outcome |
| --- | --- |
| Remember which files were read | Not built. A thousand files are read side by side, and all end in the last minute. |
| Keep the staging folder, or record progress in the log | Not built. Either needs new records, and the leader would hold a place in every file. |
| Give every staging folder one date, and trust it | Not built. A node that wakes late would set that date again, and hide a write. |
| **A bookmark for each large file, every 256 MiB** | Chosen (4d44830). |

A bookmark is a small file in `scratch/` that says: after the file was given this date, its first bytes had this sum. The next reader goes on from there if the file
still bears that date, and leaves the date alone. Otherwise it sets a new date, and starts from the first byte. The last check accepts a file whose date is that of a
complete bookmark. So every byte is still read after the date that the last look finds, and nothing was added to a message or a record. A new launch ignores
old bookmarks, since it may come weeks later. A bit that flips on a disk now goes unseen from the reading in any epoch of the launch, not only the last.
Since then, [every file of over 1 MiB has one](bugs/storage/large-outputs-02-assembly-restarts-from-zero.md), and [so has the last check](bugs/storage/large-outputs-03-last-check-restarts-from-zero.md).

`bench/read-back`: a file that takes 20 s to read, and another host killed every 8 s. Three runs each, alternately:

| | Ended | Seconds | Bytes read, over the file's |
| --- | --- | --- | --- |
| 40ce9da | Never, in 80 s | | 3.7 to 3.8 |
| Now | Each time, with the right output | 31, 42, 25 | 1.12, 1.42, 1.04 |

Joined files are now [kept across epochs too](bugs/storage/large-outputs-02-assembly-restarts-from-zero.md), and read back before the seal.

## A third: that a deleted folder can be told from a removed output
A sealed folder that is deleted loses the job. In 0fd6824 we took it for withdrawn if the saved work was
still there. The next check then had the output committed twice, in 11 of 69 tries: a user may take it
before that work is deleted, and a client's cache shows the work for longer still. It is refused by name
again. A lost job is the smaller harm, and it takes someone deleting inside the state folder.

## One pass over the dates

On 100 machines, the last check of 5,000 files took 18 s. A client looks up the names of one folder one at a time, at 2 ms each, however many threads ask.
And there were two passes, since the job's few small files were read after the first. But a file can change during a pass as well as during a reading.
So the pass is now repeated only if the reading took longer than it did. Otherwise only the files that were read are looked at again.

One pass remains, on one host. With the CRAMs and gVCFs of 100,000 samples it would take 13 minutes at that latency. The nodes could share it, but a lone host must also be able to publish.
