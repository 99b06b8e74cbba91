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
