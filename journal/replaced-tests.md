# Tests that were replaced

Version 0.2.0 deleted ballots, censuses, excerpts, excuses, the presence lock and the guesses from a command's text.
Their tests' scenarios were to stay, and be as strict. This page lists those that did not.

Of the 1,721 test names of 74314151, 172 were gone at 37951674. Most were renamed, became rows of a table, or tested only a deleted mechanism's insides.
Their bodies, and those of the tests that had changed, were compared by reading. The cases marked *tried* were also run on both programs.

## No longer refused

| Scenario | Now | Why |
| --- | --- | --- |
| A task edits a script or an input that other tasks read (*tried*) | Status 0, with both versions in the output. In tests, an outsider now makes the edit. | The watcher takes a task's writes for the job's own, as it must for logs and caches. |
| A command runs `*.sh` in the working folder, and another script comes before the resume (*tried*) | Status 0 and a mixed output, with a warning that no test asserts. Other folders are tested. | Python lists that folder for any import. |
| A finished `stream` job is run with another `PATH`, `PYTHONPATH` or `BASH_ENV` (*tried*) | The earlier output stands, with a warning. | The frozen environment is deleted with the job, since it can hold secrets. |
| The last stage fails in `a \| b && c; d` (*tried*), or in `a \| b & wait` | The attempt counts. | Bash runs the command as it is written, and ignores that error. |
| `--overwrite` meets a job that is paused on another machine | It takes it for dead. `logstep undo` gives the work back only until the new output is in place. No test undoes a Python job. | There is no lock. |
| A BGZF file of single reads is cut where both a block and a record end | A warning. | bcl2fastq2 writes no end block, so the cut cannot be told. |
| A Rust job lists folders without `find_inputs`, and two hosts lack a mount | They can agree on too few files. Eleven unit tests of envoys have successors only for jobs that have it. | Hosts now compare names, and not listings. |

## Costs more work, or needs an option

| Scenario | Now | Why |
| --- | --- | --- |
| A resume finds the same module by another `PYTHONPATH`, and the first copy is gone (*tried*) | Refused. It has no test. | Tasks keep the first environment, and files are known by their paths. |
| Python: an input that a saved task has read is edited | `overwrite=True` does the whole step again, and not that task. | The table is the step's. |
| Python: a variable that is only logged, an unused argument, or a time in a large file differs | Refused without `host_var` or `assume_unchanged`. | Nothing guesses what a value is for. |
| Python: a step is damaged after a later one has rewritten its files (*tried*) | `overwrite=True` no longer mends that. The error says which folders to remove. | The repair is refused before it starts. |
| One host alone sees a marker file, or lanes whose evidence is reused | The job stops. | Nobody is outvoted. |

## Tested less

- **Fault tests of `stream`** give their own folder as `--host-path`, since they steer commands by files in it. So the many kills and pauses meet a table of used paths that is nearly empty.
  `used_under_faults.rs` has kills and a pause with a full table, and the simulator has no table.
- **The bytes moved at 6x** are held to 1.25 times the need on four nodes, but for lanes that second attempts have opened again. Those may be half the input.
- **Older tests of insertions** accept `Imprecise` in place of `PASS`. New tests pin the border between the two.

## The reviews' scripts

Six of the 148 scripts that reproduce [the old bugs](bugs/README.md) rely on something that has gone. An adapted copy of each passes, and so does its control.

| Script | What the copy changes | At bc4a6a6 |
| --- | --- | --- |
| `drained-for-ever`, `stop-without-saving` | They steer their mappers by a variable and by files, which are now given as `--host-var` and `--host-path`. In the first, twelve tasks fail together, since retries would fill the threads sooner | Both still fail |
| `duplication-genotype-at-300x` | It counts records that are filtered as `Imprecise` too | Still fails |
| `alt-list-missed` | Nodes no longer open that file, so a node's open of each file of the index is struck in turn | Still fails |
| `slow-host-held-against-itself` | `--save-every 3s` brings about the save that it waits for | Still fails. With 200 ms it passed there too |
| `python-stranger-takes-worker-socket` | It finds the engine by its arguments, kills every holder of the socket, and checks that the stranger has got that | Still fails |

`script-read-error-discards-work` no longer meets its fault, since planning now outlasts the error. The run then finishes, and `--overwrite` redoes it for the script's own new variables. The adapted copy keeps the fault and the verdict, excuses those variables, and does not run a finished job again. It fails at bc4a6a6.

## Pinned sheets, and folders that are written once

5513edce and cc9372c3 deleted the replacing and undoing of deliveries, the choice among rival evidence, and the guessing of renames.
Their changes to `crates/cli/tests` and `check/` were read, with those of 065695a5, 1f2f7db1 and 91cffc36. Nearly every scenario stays: it asserts the refusal, does what that says, and then compares with the same answer as before.
`clear_the_way` is stricter than what it replaces, since it checks that just the named folders are refused and that none is touched. Five tests that were expected to fail now pass, two of them with a pinned sheet in place of reads that are gone.

### Gone

| Scenario | What is left | Does the contract justify it? |
| --- | --- | --- |
| A kill between the two renames that replace a delivered folder | The file sweep strikes every call of a delivery into an empty folder. A folder that is a sample's last copy is moved and reused, with no fault | Yes. There is one rename, and it cannot replace a folder that has files |
| A paused run wakes just before it moves an old folder aside | It wakes before its only rename, with the newer folder there and without. A new test has a folder appear while the job packs its own | Yes, and the danger is still tested |
| A folder is closed during an `--overwrite`, which is then undone | `undo` changes no delivered folder, in a moved or copied project too. That is compared by `diff -r`, which ignores modes | Yes |
| `undo` in a restored project, beside folders that another history has replaced | `undo` changes none, and the earlier command takes none for its own | Yes |
| After a swap of two names, a closed *folder* closes the one that now has its reads | Only closed files were still tested | **No.** It is tested again, for pinned sheets too, with the empty folder that the refusal asks for. A folder that is moved away with nothing left in its place passes nothing on, and the guide now says so |
| A kept folder goes once the output has its samples again, or can be read again | It stays, and is named | Yes |

### Weaker

| Test | Now | Does the contract justify it? |
| --- | --- | --- |
| A sample is dropped, loses a lane, and is put back (*tried*) | It is refused only if `--reuse` names the kept folder, which the test now does. Without that it is called from 1,432 of its 2,148 reads, with status 0. d638dbd3 refused | By the letter, since a kept folder is never weighed again. It is a wrong answer all the same |
| A gVCF is made again from older evidence (*tried*) | The delivered one stays, with status 0 and no word, and differs from the output's. `--overwrite` used to replace it | By the letter. It matters, since d638dbd3's gVCFs lack `PGT`. The changelog's step now asks for a new destination |
| Random permissions, then a second delivery | The folder's rights need only be a subset of a new one's. They had to equal the old folder's, and the output's still must | In part. The files are deleted first, so their modes are unknown. But a folder that nobody could read would pass, and so would a file that had been closed by hand. Cases with exact modes cover both |
| `check/revisions.py` | Any refusal over a folder in the way is allowed. The histories do check that an edit has caused it | No, but it hides nothing in 219 calls (*tried*). Of 66 folders that were refused, 53 had other bytes than the answer. The other 13 had another patient, setting or input files. It never pins, so once reads are gone it mostly sees refusals |
| `check/chores.py` | It no longer asks for the newest version that a command could see, but for just what the sheet names. A kept folder's samples need be named only by the run that keeps it | Yes. But it took `was` on trust, as `pin` did, and so missed a swap that was applied twice |
| Another patient has a sample's name in an output of 0.2.0 | `call` refuses, and `pin` then takes the evidence. The state folder used to show whose it was | Yes: the guide says that such evidence names no patient |
| A correction under another name, beside the old batch | `pin` takes the old batch's sample, and mentions the other. It was refused | In part: only the line that `pin` prints shows it |
| A finished job is given a `--reuse` that does not exist | Only status 1 is asserted, and only for an id that no folder has | Yes, though the words could be checked |
| A host without the mount is started alone, and killed | The reads are no longer archived first | Yes. The test beside it has the pinned case |
| Outputs are compared in `check/` | `samples.csv` is left out, since ids depend on dates. `chores.py` checks it against the manifest | Yes |

1f2f7db1 and 91cffc36 weaken nothing. The stripes and the names of libraries that they expect follow changes of design. The refusal of a top-up that names no library became a comparison with a run from scratch.

## The rehearsal's count of files

A team writes a file of its node's own where a wave of all nodes writes a pack, so `rehearsal.rs` found more "other files" than its limit allows.
Those files are now counted apart, and may be two for each patient, one for each of a team's stages. The limit on all other files is unchanged.

`reruns::hosts_that_find_the_reads_pinned…` waited for a verdict from each host. With a pinned sheet no host misses anything, and one verdict serves all. It now also goes on once a host has exited, and still requires all to succeed.
