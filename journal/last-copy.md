# The last copy of a sample

The choice among rivals that this page describes has been replaced by [pinned sheets](pinned-sheets.md).

## The problem

A consortium archives its FASTQ once it has CRAMs. It then tops samples up, corrects mix-ups and withdraws people. With those chores, 0.2.0
[deleted the only CRAM](bugs/samples/overwrite-deletes-the-only-cram.md), or [gave one patient another's genotypes](bugs/samples/reuse-puts-back-superseded-evidence.md), and exited 0.

There were two causes. Deletion was guarded from the new sheet, days before it happened. And five routines said whether evidence stood, each over other candidates.

## The guard

`output/replaced` is the only code that deletes a replaced folder. It asks the job what would be lost, and `call` compares the checksums of the files that each sample was made from (`archive/losses`).

| Question | Chosen | Rejected |
| --- | --- | --- |
| What proves that a sample may go? | The new output has one from all its files | That its FASTQ is there. A purge may come a second later, and a file of that name may be another patient's |
| What if nothing does? | The job succeeds, and keeps it | To refuse. That comes after days of work, and no patient could be withdrawn in place. The refusals at the launch stay, where the mistake is plain |
| How much is kept? | The whole folder, so `verify` and `--reuse` take it | Only the samples at stake. That saves space, but leaves a manifest and a list that are untrue |
| Where do delivered folders go? | `DIR/_replaced/TAG/NAME` | `DIR/NAME.replaced`: `DIR/*/*.cram` would match another patient's reads. Beside `DIR`: that may be another file system, or more open |
| When are those judged? | Once the output is in place | At once. Two swapped samples would each lack its heir, and `undo` would have nothing to bring back |
| And an unfinished job's samples? | They are linked into a folder like an output, as the launch discards them | Joining their pieces too. One host would copy terabytes while all others wait |

The trash folder of an old output fences late publishers, so it stays where it is, and its contents move. A folder's list is renamed before any file is deleted, so that what a kill leaves is not judged again.

### Weighed once

Since d638dbd3 [no delivered folder is replaced](delivery.md#written-once), so the two rows on those are history. And a kept folder is weighed only by the first output after it was made.
Later outputs had deleted one as soon as they lacked nothing of it, which took reading the end of each of its samples' evidence after every run, and removed a folder that the user had been told was theirs, and might have pinned.
Never to weigh the files of a discarded job at all was simpler still. But each `--overwrite` of an unfinished campaign would then have left its terabytes behind.

## One choice

The job's own evidence, that of `--reuse` and that of the delivered folder go through one call of `archive::choose`. The fuller wins, and rivals are refused.

- **The delivered folder is no input** unless `--reuse` names it, since users may take it away as the job runs. If it wins, the job says to add that option.
- **Saved work is weighed by the engine,** which the job cannot see into. It stands if its files are all gone, and is never done again from less.
- **Letting a release beat the batch that it had reused** was built, and taken out. It spared a refusal after a corrected mix-up. But an independent test soon got the wrong patient from it twice: when a path was used again, and when a correction was itself taken back.
  The output still records what it was compared with, but only so that a finished job stays finished.

## The model test

`check/chores.py` draws ten commands for each seed, with chores between them, on the real program and one host. One seed in eight follows the guide for consortia instead, and every step must succeed.
Each lane has twice the reads of the one before, so `samtools view -c` and `qc.tsv` tell which lanes a file holds. CI runs 64 seeds.

| Program | Seeds | Calls | With status 0 | Lost a last copy | Wrong sample | Needless refusal |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 300 from 1 | 2,861 | 1,642 | 27 | 8 | 30 |
| b92be129 | 2,400 from 30,000 | 25,327 | 14,232 | 0 | 3 | 0 |
| 82c21664 | 800 from 40,000 | 8,429 | 4,687 | 0 | 0 | 0 |
| 52e3c77f | 400 from 100,000 | 4,201 | 2,348 | 0 | 0 | 0 |
| df53810f | 200 from 110,000 | 2,105 | 1,190 | 0 | 0 | 0 |
| b87ec053, with deleted deliveries and lost saved work | 500 from 120,000 | 5,279 | 2,887 | 0 | 0 | 0 |
| Shortly before 432d7ec4 | 400 from 130,000 | 4,215 | 2,400 | 0 | 0 | 0 |
| 68c06f88, with kept folders, shipped outputs, and lost manifests and listings | 1,000 from 210,000 | 10,537 | 5,849 | 0 | 2 | 1 |

The last three columns count seeds. The second and third rows had 789 kills, 1,024 undos, and 14,270 calls that had to succeed.
In the three failures, a delivered folder that was about to be replaced was not weighed. Twice it had another name, after a swap. Once an earlier, killed run had claimed it. Both causes are mended, with tests in `choice_of_evidence`.

In the last row, the refusal came of an undone run's folder that counted for ever, and is mended. The two wrong samples were saved work that an `undo` had brought back, while the undone run had read newer lanes.
That is what `undo` promises, so the model now allows it. Five more seeds failed only as the model demanded the reuse of an output that it had shipped.
Of 240 later seeds, from 220,000, two failed, and the model was changed for both. One took a refused sample for saved. In the other, an output was moved away and a lane purged, and the sample was called from the rest. That was [a bug](bugs/samples/reuse-sees-only-the-folders-that-it-is-given.md), and the model forbids it again.

Earlier runs served to mend the model, and are not counted. It had demanded success of a rerun between true rivals, which may add to 0.2.0's refusals, and had not looked again after an undo. With the two new chores, 6 of 200 seeds failed, as it demanded a deleted delivery, or success with one lane under two patients. One run ended when the machine had no processes left.

The model missed what the independent test then found in the first fix: it uses no path for a second patient, and moves or copies no project.

**Real reads.** 25 people of the 1000 Genomes Project went through two batches on three hosts, and the FASTQ was deleted. Two releases followed, the second without one person, and then another was withdrawn in place.
Both versions equalled `--serial` from the reads. The kept folder was named with that person, and the delivered CRAMs had all 157,696 reads.
