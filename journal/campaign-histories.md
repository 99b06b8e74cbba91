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
