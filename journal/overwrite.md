# `--overwrite`

Code: `crates/planning/src/overwrite.rs`, `output/replacement.rs` and `python/logstep/_output.py`. The guide is
[docs/workflows.md](../docs/workflows.md).

## The problem
Any edit cost all the work, and Snakemake deletes a rule's outputs before it runs the rule again, which we refused. But an option that
discards work can lose data in two ways. One host may be wrong about what has changed. And a process of the old run may wake up later,
still believing that the state folder and the output are its own.

## Where the new run lives
| Option | Outcome |
| --- | --- |
| Remove or rename the state folder, and start afresh | Not built. The log's numbers would be free again, so a paused leader could append to the new log, and the second host to start would remove the first one's work. |
| A new folder within the state folder for each run | Not built. The old log would still need a record to fence it, and nodes find their folders without reading storage. Nothing of an unfinished job could be kept. |
| **One more launch in the same log, whose first record lists the tasks that it discards** | Chosen. It fences like any launch, and a kill leaves the work either kept or discarded. Files go in the usual sweep, after the record. |

To find what to discard we guess, and let the check of a resume decide: first the tasks of the changed inputs, then all from there on, then
all. So a wrong guess costs work, and never the answer.

## Who may decide
Another host must find the same plan and the same work to discard, in the [vote](second-opinions.md) that every plan gets. Most of the
roster must be in the view that is proposed. Without that, hosts of the old run that start late, one after the other, would add up to two.

The option applies only to the launch that a host found when it started. Otherwise a paused run that has it, as every Snakemake rule does,
would wake and undo the newer one. At first such a run still waited behind the newer one while that had saved nothing, ready to take over.
A test of two paused hosts showed that, and now it exits.

## What a late process could do
"Nothing follows the seal" was relied on in more places than we expected:

- The last clean-up deleted the files of every epoch. It now stops at the seal's, and the links to shared files go only while the seal is the last record.
- A slow publisher would rename the new output aside, taking it for the old. Checking first does not help, since it can be paused after
  the check. So all rename it to one name, which is never an empty folder again.
- A host that hears "complete" from the old run's hosts would exit 0. So the old seal counts as a stop that came before the host started.
- A Python script reads an earlier step by offsets, and would have found sound records of the new result there. It now compares the list of checksums after each read.

Only the files in the old output's own list are deleted. A folder that holds others is refused.

## Taking it back
The first design deleted the discarded work in the new launch's first sweep. So it had to know that the old job was dead and not paused, and it asked a lock on the file server.
That was [wrong both ways](bugs/storage/new-state-paused-job-overwritten.md), and no help against a mistyped command, which is the likelier way to lose a campaign.

Now a launch lists the log's lengths at which a ledger was superseded, and later launches carry the list on. Sweeps and releases spare those ledgers' files, and the last clean-up takes all.

| How the work comes back | Outcome |
| --- | --- |
| The old command finds that it fits a superseded ledger, and resumes that | Not built. Planning depends on the ledger, for the samples' slots, and every host that plans would have to reach the same guess before any record said so. A command that fits both would need a rule too. |
| Copy the old phases to the end of the log | Not built. A campaign has thousands, and a kill would leave half. |
| **`logstep undo` appends one record, which says how many of the earlier ones count** | Chosen. It fences a running launch like any record. All who read the log backwards share one iterator, which jumps there, so receipts and listings follow with no code of their own. |

A finished job's old output stays until the new one is in place, and `undo` [appends its seal again](bugs/storage/undo-of-finished-job-refused.md).

## Tests
A preloaded library kills or pauses a whole run just before its n-th change to a name, for every n (`crates/cli/tests/processes/overwrite.rs`).
The paused run is itself replacing an output, and wakes during or after a third run. It fails if the clean-up passes the seal's epoch, or if the marker is left out.
At first it missed the latter, because the signal stopped a thread only after its call. [The model checker](model-checking.md) has since been given `--overwrite` too.

## What is left
- A finished job keeps no map output, so a new reducer costs it everything.
- A process of the old run that is paused between finding a work folder empty and removing it can fail the new launch. The same command then resumes.
- A single host that starts late with the old command and `--overwrite` cannot be told from a user who has changed their mind, [once the newer job has finished](bugs/storage/overwrite-late-host-replaces-newer-job.md).

## In detail

The old output is renamed aside once the new one is complete, so the folder is at all times the old one, absent, or the new one.
A host that only comes late to the run that finished a job waits for `--start-wait`, and exits without running it again.
