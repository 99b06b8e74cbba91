# The sample as the unit of saved work

## The problem
At 74314151 one truncated FASTQ could cost nearly a whole campaign. Dropping its row from a sheet of 1,000 patients discarded 989 of
999 saved tasks. There were two causes.

- Tasks were numbered by their source's place in the plan, so every sample after an edit got other numbers.
- The first stage emitted each window under the key of its block, in an order made from the sample's column and the size of the
  cohort. So even a finished sample's work held only for one sheet.

## Slots
A plan may name its groups. The engine then rearranges the plan's sources before it numbers them (`launch/slots.rs`): a known name goes
back where it was, a new one goes at the end, and vacant sources hold the numbers of one that has gone. A slot is never used twice.

The other option was a table from slot to source, consulted wherever a source is named. That touches the listings, the planner, the
scheduler and every check of a resume. Rearranging touches none of them: they see an ordinary plan with some empty sources, and the
checks that were there say what a dropped sample costs. The job learns its slot from `Source::group`, and its column from `Context::place_of_slot`.

A sample that gains a pattern no longer fits its slot, and starts again in a new one. Growing the last slot in place would save little, and
would give `--overwrite` a second kind of renumbering to reason about.

## The artefact
`call` now has three stages.

1. A sample's reads become its *artefact* (`campaign/artefact.rs`): chunks of evidence, counts, what its files held, and its CRAM file. It is keyed by
   the slot, and knows nothing of the cohort, the sex or `--par`. The ledger keeps it until the output is in place.
2. As soon as that is saved, the artefact becomes the sample's file of evidence, the index of its CRAM, its gVCF and its own QC. Its windows go on
   to the cohort's blocks (`campaign/finisher.rs`).
3. The blocks are genotyped.

Any change to the cohort, a sex, `--par` or `--gvcf` restarts at 2. `--reuse` turns an earlier output's evidence into the same pairs, so stage 2 cannot tell a sample
that was aligned from one that was resumed or reused.

These options lost, on paper:

| Option | Why not |
| --- | --- |
| The first stage appends the artefact to a file, and a source that waits for the group reads it back | It saves one write of the evidence, which is 2% of the input. But it needs tasks that the scheduler holds back, a way for a map task to find another group's files, and a second path by which damage undoes work. Kept pairs have all that already: checksums, repair, waves that fit in memory, and copies that spare the read. |
| As before, but a changed cohort reloads the saved files as `--reuse` would | The plan would depend on the saved work, and the path for an edit would be another than the everyday one. |
| Two stages, with blocks that do not depend on the cohort | A block must be wide to compress well for one sample, and narrow to fit for 100,000. Every sample would also have to be a witness of every block's depth. |

Evidence is written three times, as before: it was twice among the last stage's pairs and once in the output, and is now once in each of two stages' pairs.

Small samples no longer share a file of evidence, since each is written as its sample finishes. The files lie in 256 subfolders, by a hash of the name.

**What it costs.** On three busy cores, against a release build of 74314151:

| | 74314151 | Three stages |
| --- | --- | --- |
| Bytes written for 40 Mb at 30x | 48.1 MB | 48.4 MB |
| Reducing after the first stage, for the same | 0.54 s | 0.82 s, and 0.51 s once idle threads decode |
| 2,000 samples of 3 kb | 2.0 s, 30,300 requests | 3.9 to 4.4 s, 40,600 requests |

I had expected decoding in stage 2 to be cheap. It was 0.6 s on one thread, which for a genome would have been most of a minute. The small samples pay five requests each for a file of their own.

**How it was checked.** 26 people's real reads on three hosts, with `--cram --gvcf`, were killed with 61 of 102 tasks saved. One row was dropped and one added, and the project was moved. The resume gave up
the 3 tasks of that row and no other, and its output equalled `--serial`'s. So did those of 36 random histories of edits, kills and overwrites on one to three hosts. The simulator has seeds with named groups, of which 1,500 passed.

## A finished job
Once the output is in place, the artefacts lie only in it. `--overwrite` makes that output one more source of evidence, by the path of `--reuse`. The user has not asked for it
and expects a run from scratch, so the evidence stands only if such a run would make the same, or could not be made.

The first version aligned a sample from whatever its pattern still matched, as 74314151 did, on the guess that a missing lane had been deleted on purpose. The independent check showed what that
costs once people add patients in place and purge their FASTQ files: one purged lane, or one missing mount, and `--overwrite` deleted the only CRAM that had those reads, with status 0. Keeping the evidence,
as `--reuse` does, would undo the deletion of a bad lane instead. Nothing tells the two apart, so it is refused, with a way out for each (`campaign/replaced.rs`). So is leaving out `--cram` when the reads are gone.

A file of the old output that is gone or cut short has its sample aligned. One that is damaged within fails the job by name, until it is restored or deleted: to find that beforehand would read every CRAM twice.

Such a job's listings name evidence that has since been replaced, so a rerun cannot compare them. It asks the output instead, which says what each sample was made from (`campaign/finished.rs`).

A reused sample was at first known by the path and the stamp of its evidence, like any input, so moving the old output cost its work. Its item holds the checksums that its tasks verify,
and the engine now asks for those (`Job::checksum_of`).

## Linked CRAM files
A copy of a reused CRAM reads it, writes it and reads it back. A link reads it once, or not at all under `--trust-dates`. Whether a link is as good as a copy is not worked out from umasks and
default ACLs: the engine makes an empty file where the copy would go, and compares owner, group, mode and ACLs. The engine dates every other file before it reads it back, so that a later write shows.
A linked file keeps its date, which is old already, and the bookmark of its one reading vouches for that date. If anything is amiss, the job copies, and that reports the damage by name.

## Makers
Each artefact starts with the digests of the build that made it. The header of the VCF must list them, and only the artefacts know them, so the header is now written by the reducer of
an empty key. A refusal in stage 2 would come too late and cost a launch, so the engine also records which builds finished which slots (`launch/makers.rs`), and asks the job before it starts.
The pairs of half-finished samples are dropped whenever the digest differs, even within one caller version, since nothing holds their encoding still.

`--overwrite` on a finished job aligns another version's samples again, with a warning, where `--reuse` refuses. A workflow manager passes it on every run, and expects a run from scratch.

## State format 9
Its pairs for the last stage already held each finished sample's chunks, counts and inventory under one key. So nothing is rewritten: the ledger gains a stage, and those pairs feed stage 2, which passes
over the old keys of blocks. They have no group prefix, so in such a job stage 2 is a single group, and runs once all samples are weighed.

23 campaigns that 74314151 ran were stopped at random, some were edited, and all resumed to `--serial`'s output. At first 9 that had `--reuse` were refused, for the stamps of their evidence.
The recorded release had no such job, so `0.1.0-reusing.tar.zst` adds one to it, made by the lines that `record-release.sh` now has for that.

## What is left for later
One reducer takes a whole sample through stage 2, with its node's idle threads helping on the gVCF. Cutting its key by stretches of the genome
[needs another stage](callers-cost.md#the-tail). All of a sample's files are complete when its group of stage 2 is committed, which is
where a delivery of each sample would start.
