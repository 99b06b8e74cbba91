# Receipts: letting content decide

## The problem

Saved work is good only while the inputs hold what it has read. 0.1.0 told that by a file's size, its date and three excerpts of 4 KiB. Where only the change time was new, it
could not tell a `chmod` from an edit whose date was put back, and asked the user for an *excuse*. Reviews of that release found:

- A `chmod`, a hard link or a migration stopped a job that was reading a sliced lane. Lanes that came back from `tar`, which keeps whole seconds, cost all saved work.
- An edit was still missed by the rerun of a `--reuse`, and just after an excuse ([storage 16](bugs/storage/storage-16-swapped-inputs-unnoticed.md), [excuses](bugs/storage/new-state-excuse-hides-later-edits.md)).
- A large lane was asked for 2.97 times: to prefetch it, to inflate it, and to hash it for `--reuse`. Excerpts cost MooseFS 1 to 2 MB a file, for its read-ahead. The report showed none of it.
- Four fifths of a sliced lane came in reads of 128 KiB with read-ahead off, each of which is a request of its own on Lustre.

There were five ways to compare a file, each with its own holes.

## The design

Every task reads through `InputFile`, which takes a CRC-64 of each request as it arrives. A *receipt* is that sum, its range, and the file's stamp. The stamp is only a cache of the sum, as in git's index.
One rule, `Trust`, says what another stamp means. Plans and listings compare only names and sizes.

A doubt is settled at one of two times:

| When | What | Why there |
| --- | --- | --- |
| As a launch is planned (`receipts/review`) | Up to 131,072 readings and 4 GiB | A small job is refused at once, and `--overwrite` knows what to discard. What passes gets its new stamp. |
| Before the output is made (`receipts/audit`) | The rest, and any file whose receipts differ in their stamps | The nodes share it. A campaign that is touched every night and requeued every day is read again once, and not daily. |

The audit goes in rounds of about 1 GiB a node, and keeps its place in a file, since a large cluster may lose a host before it is through.
A change that it finds halts the launch with those tasks marked as bad. The next launch looks at their files whatever that takes, and does them again unasked, as it does for any file that has made a task fail.

A file that all its tasks found alike is never in doubt within a launch, even if it differs from its listing. So a `chmod -R` in the middle of a campaign costs a second reading only of the lanes that were open just then.

## Options that lost

- **Verify tasks among the ordinary ones,** as first planned. They need task numbers, a place in the ledger, and a way to take back saved work in mid-epoch. A step before the output needs none of that, and
  gives the same guarantee. It loses overlap: the cluster reads and does not compute meanwhile.
- **Verifying while listing.** Two hosts list each source, and the planning host previews 32,768 files. So each byte would be read two or three times, and 1.6 TB before the first task.
- **One sum for each phase,** as `stream` had. It adds up in the tree, but cannot say which file has changed, and is lost with any one task that is done again.
- **Receipts in the nodes' answers.** This was built first. `rehearsal.rs` then failed, rightly: its largest message grew from 0.9 MB to 1.5 MB with the lanes. Now a node sends 2 KiB at most, which is
  all that it has in a campaign's wave, and writes any more to a file that is named after its checksum.
- **Cursors named by the whole stamp.** That is safe, but after a `chmod` a resume inflated each open lane from its start, on one core. A FASTQ cursor goes by size and date in seconds, and the seams show
  one that is stale. A BAM file's strays have no such check, so they go by the whole stamp.
- **Keeping each task's own receipts in the evidence.** Where a slice's requests begin depends on timing, and neighbours overlap. Each task also gives one for exactly its share, and those join into one sum for the file.
- **Aligning a large sample again by itself, if `--reuse` finds a hidden edit.** The listing chooses between evidence and reads, so it would have to read all that is in doubt, on each of those hosts. It does so
  for a sample of up to 1 GiB, and for a file whose date has really changed.

## Wrong guesses

- A node that handed in the receipts of a task which had been saved a moment before had none left, and that empty entry hid the real ones. A record now speaks only for tasks whose receipts the node still had.
- The audit first needed the launch's plan, to follow a project that had been moved. A job whose plan's file was lost as it ran had always finished, and now failed. It does without.
- 0.1.0's lanes have no receipts, so a restored project of that release was refused. Its listings have the excerpts, which for a plain gzip file hold the CRC of all its text. `receipts/format_9` still goes by those.
- A lane that was touched while it was half saved had two records in its evidence, each with half the receipts, and neither matched it. They are now joined under the version that its first slice saw.
- A launch that went on from 0.1.0's work took no checksums of it, so a later restore was refused. It now takes them as it plans, within the same 4 GiB.

## Measured

On the rig, MooseFS sent two hosts 1.01 times what the report counts for 144 lanes of 0.4 MB, and 1.02 with no client cache. 0.1.0 had 2.77 with one.
For one pair of 28 MB files in slices of 4 MiB, tasks asked for 1.01 times the lane, and the server sent 1.05 times the report's count, or 1.06 with no cache. That is a little over the aim of 1.05 times the input.
We guessed that the client reads on past a slice's end, and that this would matter less with larger slices. It mattered more: MooseFS's client ignores `POSIX_FADV_RANDOM`, and reads further ahead the longer a run of requests is.
So a slice's requests are now made from the last to the first. This is what the server sent, over what one host asked for, in every other slice of a file of 287 MB:

| Slices of | 4 MiB | 16 MiB | 64 MiB |
| --- | --- | --- | --- |
| Forwards | 1.003 | 1.059 | 1.127 |
| Backwards | 1.003 | 1.003 | 1.002 |

Receipts take 80 bytes of evidence for each file.

## What it costs

- After a `chmod -R`, a resume reads all that saved work has read, once, before its output is made: up to a petabyte. Each rerun of a finished job does too, on one host, since it stores nothing. `--trust-dates` spares both.
- A resume of over 131,072 readings stamps each file once more, and finds an edit that keeps the size only at its end.
- Each launch that resumes, and each leader before the output, reads the whole log and all receipts. By estimate that is about 1 GB for ten million pairs, and 16 bytes of the leader's memory for each file.
- A slice's bytes are kept in memory, if they fit a third of the thread's scratch space. Half of that comes out of what scouting may keep.
- Clients that make up inode numbers put every file in doubt that two hosts have read. Inodes are compared all the same: files that are made in one tick of the clock may have everything else in common.
- Hosts that each have their own copy of an input are compared only where they share a file. One task's file is whatever its host holds.
- The report counts what tasks, audits and planning read. It leaves out what a listing or a finished job's rerun reads to settle a doubt.

## In detail

A node reads its slice in requests of 4 MiB, and about 1% more where slices meet. A thread with less `--memory` than about 30 times the slice's size asks for it twice,
the second time of the kernel's cache. `input_bytes_read`, among the report's counters, has all that tasks asked for.
