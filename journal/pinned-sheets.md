# Pinned sheets

## The problem

Up to d638dbd3, a sample whose files were gone counted as archived, and took whatever evidence had its rows. Each round of tests found
another way for that to give a patient somebody else's genotypes, or older or fewer reads, with status 0. Each got a rule: the fuller of two
wins, rivals are refused, a changed name needs `--assume-unchanged`, kept folders are weighed, and so are the plans of 0.2.0.

A last independent test still found five: a second site with the same names and rows, reads or a lane that were moved to another patient
and then archived, and a moved output, once with a purged lane and once with a correction kept beside its old name. In the first two kinds, **the disk and the
sheet are byte for byte those of a sound archive.** So no rule over the disk and the sheet can be right in both cases.

## The options

| Option | Verdict |
| --- | --- |
| One more rule for each case | It cannot tell two intentions that leave the same traces. Three earlier bugs had stayed open for that reason |
| A store of the cohort, with a log of versions | "The latest of this name" is the same guess. It also needs locks, rights across sites, and erasure |
| Refuse without reads, and stop there | Right, but a consortium does archive its reads |
| **The sheet names the evidence** | Chosen. The user says what is meant, once, in a file that can be reviewed |

The id needed no new format. It is the `xxh128` that every release has had in its manifest, of a sample's windows and tally.

## The design

- A row names reads that are all there, or an id. All evidence that fits is then a copy of the same, so the order of the folders decides nothing but the label of the caller.
- `pin` is the only lookup by name. It refuses whatever speaks against the name: two ids, a file that is there and differs, rows that name other files or were another sample's, another patient.
- What is known of lost files can still refuse, and never chooses. One function says so for an output's evidence and for a state folder's listings (`Comparison::shows_loss`).
- A pinned sample inherits its evidence's paths, libraries and lanes. So a later sheet of reads still finds it, and still misses a lost lane.

### Where the first design did not hold

| What came up | What was done |
| --- | --- |
| Narrower targets, and evidence of format 1, give an output other ids than its sheet has. A rerun was then never up to date | The manifest keeps the id that the sheet gave, as `derived_from`, and the evidence answers to both |
| "`pin` refuses a sample whose files differ" left no way to top up one sample beside archived ones, or to wait for a late one | `--only-gone` leaves such samples their rows. It is no default, since that sheet breaks at the next purge |
| "No file is new or changed" would refuse the usual resume: a bad lane is mended while the others are archived | A file that a task has failed on may change. Files are compared by name and size, so that a project may move |
| A second site's sheet has no new row, and would have resumed the first site's unfinished job | The plan keeps the way from the output to the sheet. If that and a sample's absolute paths differ, its reads must be there |
| A job that was killed between its seal and its rename was refused without its reads, and had no output to pin | Until the rename it counts as unfinished |
| A batch with a mix-up would refuse the release that has the right reads and the corrected batch, which used to work | A loss of *all* old files shows nothing, if other evidence is of just the new ones |
| The printed sheet may be saved anywhere, and its rows of reads are relative | They stay as they are if standard output is a file beside the first sheet, since saved work depends on their spelling. Otherwise they are made absolute |
| An independent test pinned a sheet with swapped names a second time, from the release that had the swap, and so swapped them back | `was` is refused where the sample's own name has other evidence, unless the rows agree with the old name's. A first fix asked that the rows agree with the own name's, and missed a sheet whose paths had changed |
| It also gave two sites' sheets with one name, of which one had never been called. They became one row | Two sheets may repeat a sample only with the same absolute paths, or by its id |
| A second site's sheet was pinned to the first site's evidence, if only that folder was given | Equal relative rows show nothing. The evidence must have the sheet's absolute paths, or a file that is left, or `was` must vouch for it |
| That would refuse every project that has moved | An output's provenance tells where it was made, since it has the sheet's path both as typed and from the root. If the sheet has moved along with it, the old absolute paths follow, and the digest confirms them. Taking any folder below the sheet's for moved would also have served delivered folders, but is a guess, and was not built |
| A genome and a panel that was cut from it were "two versions", and the panel's folder refused a wider run that took nothing from it. The refusal's own `pin` command names both | Evidence of the same files and settings, with a part of the windows, is no version. A folder with too few targets refuses only a sample that no other has |

### What is given up

- A finished job's command fails once its reads are gone, until its sheet is pinned.
- `pin` cannot tell archived reads from another person's that had the same name and absolute paths. Nor can it tell a moved project from a second site that has put a copy of the first's output in the same place beside its own sheet.
- A sample that is put back with lanes gone is a first run once [every record of it](#a-sample-that-is-put-back) has been deleted. The column `lanes` is the guard.
- Delivered folders, and outputs of 0.1.0, do not say where they were made. Once a project has moved and its reads are gone, they take `was`.
- `pin` trusts the folders that it is given. With only the batch that has a mix-up, it pins the mix-up. It prints the files and the number of reads, and the refusal that leads to it names any kept folders nearby.
- An id depends on the names and dates of the reads' files. So two runs from copies with other dates have different `samples.csv`, and `pin` takes them for two versions.

## A sample that is put back

A sample that was left out of one release, lost lanes in a purge and was put back, was called from what was left. No folder of the command had it any more.

| Option | Verdict |
| --- | --- |
| Each output lists the rows that it has dropped | Not built. After a withdrawal the output must have nothing of that person, and a hash of their paths is something |
| Refuse any new pattern without `lanes` | Not built. It would refuse every first run of a plain sheet |
| **Ask the records that are there already** | Chosen. Every launch leaves its frozen names in the state folder, and every output says which it has reused and where it was made |

The latest launch that has had a pattern speaks for it, so a bad lane that was given up on purpose bars nobody later. The job's own state folder is heard before any other.
The log alone has the launches' order and may be long, so it is read only once some launch's names show a loss. Of an earlier output only the head of its provenance is read, and its manifest only if the sheet has new rows.

## Lines

The aim was to go from 3,600 lines to 2,000, together with the deliveries. **That was missed.** The files of this change had 2,958 lines, and have about 3,000.
The choice, the renames and the weighing of kept folders were 692 lines, and are gone, as are 170 of `lost_inputs` and 95 of `replaced`. But `pin` and its columns took 670 lines
where 350 were foreseen, mostly for refusals and their advice, and the comparison and the refusals of `call` took 320.

## Memory

`memory::a_sample_of_very_many_lanes` has one sample of 150,000 files, on a node of 32 MiB whose limit is 80. The program's code takes 27 of those.
These are single runs of the test profile, in MiB.

| After | First run | `--reuse`, with the reads | By its id |
| --- | ---: | ---: | ---: |
| d638dbd3, which took `--memory 238MiB` for a reuse | 69 to 79 | 190 to 231 | |
| Lanes are made as they are asked for, and the evidence's records stay in their file, behind 24 bytes of index each | 73, 80 | 137, 147 | |
| A task writes its receipts aside 2,000 at a time, and records are sorted in runs on storage | 75, 80 | 70, 72 | 50 |
| The shuffle sorts the lanes' hashes, and paths lie in one piece of memory | 59 | 61 | 49 |

Two guesses were wrong. The comparison was not the largest part of a reuse: the receipts that its one task handed to the engine were, at about 400 bytes a file.
And the first run's peak was not in its listing, which reached 52 MiB, but in the first stage's reducer, where the search for twin lanes came on top of a full pool. So the first two changes gained it nothing.

## Time

`pin` on 500,000 samples in one folder, with a manifest that was made up for it, on three busy cores and in the test profile:

| The sheet | Seconds | Peak |
| --- | ---: | ---: |
| Two patterns for each sample, whose folders are gone | 55 | 1.8 GB |
| The same, with folders' listings found by a hash, and no longer by a search of the last 2,048 | 37 | 1.8 GB |
| Already pinned, as `samples.csv` is | 13 | 1.2 GB |

The folder takes about 4 s of each. The rest is the sheet, and a look for each pattern's files. A sample whose files are there also has its evidence opened.

## The chores

`check/chores.py` now holds a command to the contract, and no longer models a choice. It also moves outputs, uses paths again, swaps lanes between patients, brings a second site's sheet,
follows the `pin` command of a refusal, and writes ids by hand.

| Seeds | Held | The others |
| --- | ---: | --- |
| 1 to 32 | 31 | A finished job whose pinned rows were put back to reads that are gone was refused as changed, and only `--overwrite` then showed the `pin` command. Mended |
| 1000 to 1063 | 59 | The model did not yet know that `--only-gone` leaves a late sample its rows |
| 2000 to 2299 | 299 | The model read the count of an earlier output, which the same command had first put in place |

Since kept folders refuse and `pin` tells sites apart, the model holds them to both. Of seeds 10000 to 10023, 20000 to 20299 and 21000 to 21499, all but two held. In 21350 a command names a folder of `--reuse` that has been moved away. It is refused for that, and the model expects a `pin` command. In 21431 a state folder refuses a pattern that has lost lanes, which the model takes for needless. Neither is mended.

Then 1,821 fresh seeds ran on a shared machine: 300000 to 300599 and 301000 to 301699 at f27e194a, and 310000 to 310520 with the fixes of f4009751. Three failed, all by the model, and hold with today's.
In 300382 and 301645 a kept folder led to its job's state, which knew of a lane more, and the model had not followed it there.

The model excuses a refusal by what any earlier job may know, which could hide a needless one. So each claim of lost lanes is now also held to what the folders have really had. That ran in the last 521 seeds, and flagged only 310221,
where the sample did have one of its old lanes without the others. A few claims, 2 of 24 in a run of 50 seeds, rest only on the other site's lanes under the same relative pattern. They stay, since a copy of the project that has lost a lane looks the same.

None had a wrong sample or lost a last copy. The aim was some thousands of seeds, at about 40 a minute on three cores.
