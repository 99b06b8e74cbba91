# One shuffled value for a pair

Code: `crates/jobs/genomics/src/cram/stand_ins.rs` and `cram/value`. This follows [cram-columns.md](cram-columns.md).

**The problem.** Under `--cram` a real pair took 136 bytes in the shuffle, and 41 in the file. That sets how many samples memory holds, and what links and spills carry.
By adding up the fields, the name was 39, the qualities 30, the caller's values and their framing 35, and heads and mismatches the rest.

## The caller's values are made in the reducer

The file's records hold all that the aligner has said of a pair. So if both mates are mapped, travel together and are needed by one region only, the map task sends nothing else.
The reducer restores the two reads, and packs them with the code that the map task would have used. It restores only the mismatches of mates that do not overlap.
A second mate's value waits in a heap for its turn, and in a spool at an amplicon. Under `--keep-duplicates` and `--keep-alignments` the values travel as before.

The other way was to make the caller read the file's form. That would be a second implementation of merging mates and cutting adapters, and jobs without `--cram` would carry every quality.
As it is, the VCF and the gVCF of three million pairs were the same before and after. Which of two equally good duplicates is flagged has changed, since that goes by a hash of the packed name.

## A shorter record

| Field | Bytes before | Now |
| --- | --- | --- |
| The name: four bits for each digit and colon at its end, and six for each letter before | 40 | 26 |
| The merit, which the order holds already | 4 | 1 |
| The code of qualities, if it is a known instrument's | 4 | 0 |
| Both placements, of a proper pair without gaps or doubt | 8 | 4 |
| A mismatch | 3 | 2 |

| Bytes shuffled a pair | Before | Now |
| --- | --- | --- |
| The real trio at 30x | 136 | 85 |
| `bench/mix`'s ordinary pairs | 135 | 83 |

The two changes were measured only together. By the table, the shorter record is 27 of those 52 bytes. **The goal of 70 is missed.**

## What it costs

We had expected fewer values and bytes to pay for the restoring. **They do not: a pair takes about 0.35 µs more,** or 4% of an ordinary one's.
These are three alternating runs of three million ordinary pairs, on three cores of a shared machine. The later build also has [whole containers](whole-containers.md), and a few changes elsewhere.

| µs a pair | Before | Now |
| --- | --- | --- |
| User time outside the aligner, with the job's fixed costs | 5.80, 5.98, 6.07 | 6.12, 6.69, 6.67 |
| The nodes' time in the kernel | 0.72, 0.55, 0.75 | 0.37, 0.53, 0.54 |

By two profiles, the reducer has gained about 0.6 µs and the map task has lost 0.35. Qualities are decoded once more (0.1), and names are packed and unpacked (0.1).
We kept it, since memory and links set how many hosts a campaign needs, and [each hop](idle-cores.md#profiles-of-each-stretch) of 52 bytes costs 0.15 µs. That gain was not measured. On one host with memory to spare, this is a loss.
Nearly a fifth of real pairs have an `N`, and take the slow way through both the map task and the reducer. That is probably the next 0.1 µs.

## A map for poor reads

A fifth of the reads have half of the unusual qualities. A bit for each base, and one for each exception, took the trio from 85 bytes to 81, and the mix to 84.
But coding qualities then took about 0.08 µs more in one profile, so it was taken out again. The commit is "cram: map the qualities of poor reads".

## What was not built

- **Sending the start of the names once for each task and region** would save 15 more on `bench/mix`, whose reads cover few regions. But a slice of a whole genome has only three pairs in a region, so there it would save next to nothing.
  A table for the whole sample would have to come from the plan, which opens no file of reads.
- Coding the name's four numbers as numbers would save 3.
- Sharing each value's first bytes with the one before, in the engine's blocks, would serve every job. It changes the format of runs, and values could no longer be read in place.
