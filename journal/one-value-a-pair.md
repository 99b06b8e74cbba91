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

## What was not built

- **Sending the start of the names once for each task and region** would save 15 more on `bench/mix`, whose reads cover few regions. But a slice of a whole genome has only three pairs in a region, so there it would save next to nothing.
  A table for the whole sample would have to come from the plan, which opens no file of reads.
- A bitmap for the qualities of poor reads would save 4 to 6, by a count on the trio. Coding the name's four numbers as numbers would save 3.
- Sharing each value's first bytes with the one before, in the engine's blocks, would serve every job. It changes the format of runs, and values could no longer be read in place.
