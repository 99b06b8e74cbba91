# Checking the commit protocol exhaustively

Code: `crates/engine/tests/commit_protocol`. `make simulate` runs all of it.

## The problem
The simulator draws schedules at random. A race between two particular file calls of two particular
hosts may need more seeds than we will ever run, and both double commits that we have had were such races.

## Options
| Option | Outcome |
| --- | --- |
| A model in TLA+ or Spin | Not built. It would be another twin, and the last twin drifted from the code. |
| `stateright` | Not built. It must clone and hash a state. Ours is a blocked call stack, deep in `publish`, and rewriting that as a state machine would have made it harder to read. |
| **Run the real code, and let its history stand for its state** | Chosen. A host is a function of the replies to its file calls. To learn its next call, we run it again from the start with those replies. |

Three hosts each try once to take the job over, at any moment. Two carry a launch on, and the third starts
another. A leader recovers the ledger, sweeps, saves two phases (one with a snapshot), seals and renames.
Calls that no other host can affect, such as reading a record that exists, are not interleaved.

## Results
| Scenario | States | Outcome |
| --- | --- | --- |
| Pauses and crashes | 11,446,362 | Every promise holds |
| The same, and the first sealed folder is damaged | 144,011,334 | One bug, now mended |
| Planted: a link may overwrite a record | | Caught; this stays as a test |
| Planted in `EpochLog::open`: an epoch may follow a seal | | Caught in 0.3 s |
| Planted in `PhaseWriter`: an epoch's first phase has no snapshot | | Caught at once |

The bug: a host sees that its sealed folder was withdrawn, and is paused. Another finishes the job and clears
up. The first then syncs a folder that is gone, and exits with a failure although the output is there.

## What it does not show
The epoch log, the commit log, snapshots, recovery, the sweep and `publish` are the engine's. The forty lines
that call them in order are the test's own, since the engine's are tied to a running node. Stale caches, power
cuts, failing calls and halts are left to the [simulator](simulator.md).
