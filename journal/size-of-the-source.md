# Where the lines are

The source grew by a fifth after 0.1.0, and the aim was to bring it back below that release. **That aim was missed.**
Deleting what is unused or repeated gave about 300 lines of the 23,000. The rest is what the program does.

Lines here are those of `.rs` and `.py` files in `crates` and `python/logstep`, without `tests/`, `tests.rs` and `examples/`.
Of 139,000, 96,000 are code, 17,000 comments, 14,000 blank, 9,000 imports and 3,400 unit tests.

## By mechanism

Whole files were assigned by their paths, so a feature's wiring in other files counts as "the rest".

| Mechanism | 0.1.0 | 5d5d6d5f | Growth |
| --- | ---: | ---: | ---: |
| Watching users' processes, and the table of what they used | 0 | 4,790 | +4,790 |
| The caller and joint genotyping | 8,739 | 11,334 | +2,595 |
| The rest of `call`: the sheet, FASTQ, the stages and the VCF | 5,880 | 8,418 | +2,538 |
| Receipts, and frozen names | 1,551 | 3,624 | +2,073 |
| `--deliver` | 0 | 1,676 | +1,676 |
| Writing CRAM | 2,419 | 4,094 | +1,675 |
| The rest of the engine: hosts, nodes, the coordinator and planning | 23,400 | 24,707 | +1,307 |
| `--cnv` | 0 | 1,063 | +1,063 |
| Evidence and `--reuse` | 1,089 | 2,136 | +1,047 |
| The aligner and its index | 5,003 | 5,990 | +987 |
| Launchers and networks | 1,980 | 2,806 | +826 |
| Earlier formats | 115 | 856 | +741 |
| Inflating and deflating | 2,395 | 3,121 | +726 |
| Making and publishing the output | 2,697 | 3,322 | +625 |
| Reading BAM and CRAM | 3,482 | 4,105 | +623 |
| `io`, `api`, the command, timings and digests | 7,020 | 7,607 | +587 |
| `--overwrite`, and reruns of a finished job | 1,182 | 1,655 | +473 |
| The report, `status`, `logs`, `bench`, `--dry-run` and `--serial` | 3,336 | 3,776 | +440 |
| gVCFs | 479 | 865 | +386 |
| Quality control | 988 | 1,348 | +360 |
| The shuffle, the allgather and links | 5,973 | 6,208 | +235 |
| Python | 8,254 | 8,466 | +212 |
| The log, runs and the state folder | 6,782 | 6,991 | +209 |
| The two simulators | 8,422 | 8,587 | +165 |
| Membership and sick hosts | 7,325 | 7,443 | +118 |
| `--caller bcftools` | 769 | 774 | +5 |
| `simulate`, `score` and `demo` | 1,391 | 1,374 | -17 |
| `stream` | 5,726 | 2,114 | -3,612 |
| **All** | 116,397 | 139,250 | +22,853 |

## What was looked for

| Search | How | Found |
| --- | --- | --- |
| Dead code | All crates were compiled as modules of one program, so that `pub` hid nothing from the compiler. | About 25 items. Tests, the simulators or users' jobs need nearly all of them. Two functions went, one of them Python's. |
| Fields that are stored or sent but never read, and variants that are never made | The same, with derives of `Serialize`, `Deserialize` and `PartialEq` that touch no field. | Fields that are printed as JSON, compared whole or part of a format. Only the simulator makes a `Width::Narrow`, but it is in the API and in state format 9. |
| Repeated lines | Runs of six lines, alike or of one shape. | Imports, constants, signatures and tests. |
| Repeated logic | Functions were compared by their rarer words and pairs of words. | Creating a file once, turning "not found" into nothing, a power, and locks that ignore poisoning. |
| Work that a library does | Reading `io`, `api`, `launcher`, `engine`, `stream` and the script's watcher. | Some 25 hand-written `Display`, `Error` and `Add`. |
| Layers that only forward | A search for functions of one call with one caller. | Ten accessors, which stay. `io` forwards by design: it is what lets the simulator run the production code. |

The derives and the shared helpers saved 239 lines (370bd1ac). We had guessed that so fast a growth must have left thousands of dead or repeated lines, and it had not.

## What could go only with a promise

These are new since 0.1.0. The sizes are of their own files.

| Promise | Lines |
| --- | ---: |
| `stream` and Python jobs see one version of each file and variable | 4,800. The guessing that it replaced had 3,600 in `stream` alone |
| Inputs are compared by checksum, and a missing mount loses none | 2,100 more than before |
| `--deliver` | 1,700 |
| `--cnv` | 1,100 |
| What 0.1.0 stored opens | 750 |
| Kinship, pedigrees, phasing and `--shards` | 600 |
| The fastest network, and Lustre's stripes | 500 |

All together are half of the growth. Of 0.1.0's own promises, the largest are Python (8,500), BAM and CRAM input (4,100), `--cram` (4,100) and `--caller bcftools` (770).
Giving up speed would free the parallel inflater and the hand-written encoders, and giving up accuracy would free minibwa and its index (1,200).

## Splitting the engine

`engine` had 33,000 lines, and its modules used each other in circles. Nearly all of that came of a few items that lay above their users:
`report::warn`, the names of the report's files, the slots and makers of a plan, and the groups' states. With those moved down, it fell into
`state`, `inputs`, `report`, `output`, `planning`, `host` and `node`, with no change of logic and 104 lines fewer (556d7b5e).

Modules in one crate would have needed less to be public, but nothing would have kept the circles from coming back. The price is that the compiler no longer
finds an unused public item, and that five of the crates do not require a comment on each. Two pairs of modules still use each other:
`state`'s `files` and `ownership`, and `host`'s `event` and `late_looks`.

An edit now compiles less. These are the CPU seconds of `cargo build -p logstep-engine` after a line was added to one file, three times each, on two cores of a busy machine.
The old commit's runs all came first. A whole build was not timed.

| The file | 5d5d6d5f | 556d7b5e |
| --- | ---: | ---: |
| `node`'s `steps.rs`, at the top | 179 to 190 | 51 to 57 |
| `state`'s `files.rs`, at the bottom | 171 to 178 | 114 to 122 |
