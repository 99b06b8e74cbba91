# Checking the commit protocol exhaustively

Code: `crates/engine/tests/commit_protocol`. `make test` runs all scenarios but two, which are left to `make simulate`.

## The problem
The simulator draws schedules at random. A race between two particular file calls of two particular
hosts may need more seeds than we will ever run, and both double commits that we have had were such races.

Our first checker called the log, recovery and `publish` in an order of its own. A review showed what that left out:
with a committer that ignored a lost fence, it still passed.

## Options
| Option | Outcome |
| --- | --- |
| A model in TLA+ or Spin | Not built. It would be another twin, and the last twin drifted from the code. |
| `stateright`, with the committer as a state machine | Not built. It must clone and hash a state. Ours is a blocked call stack, deep in `publish`, and rewriting that would have made it harder to read. |
| Run the real code, and keep the states of all hosts together | The first checker: 12 million states for a script of two phases, and 144 million in 7 GB with a damaged seal. With the real leader, three hosts had passed 18 million states after the first 238 states of storage. |
| **Run the real code, and follow one host at a time** | Chosen. |

A host is a function of the replies to its file calls. To learn its next call, we run it again from the start with those
replies. It runs the production `Leader`, with its coordinator and committer, on a real node's state, and `launch::finish`
if it finds a seal. No production code had to be split for this. A stand-in for the members obeys the leader's orders.

Hosts meet only through storage, and most of their calls only read it. So the search keeps pairs of a storage and *one*
host's state, and lets storage change under that host in every way in which another host has changed it. This is Flanagan
and Qadeer's thread-modular checking. It covers every interleaving, and some that cannot happen. We met one false alarm:
a name that two hosts make and delete once seemed to come and go for ever. Storage now remembers who has made it.

The cost is then in the histories, so they are merged wherever the past cannot matter: after a look at the log, when an epoch
starts, after a sweep, after a repair, and at each folder of the final clean-up. Those places are chosen by hand. A wrong one would hide states.

## Results
One host leads a job of two tasks. A member of its epoch, a new launch, or both try once to take it over, at any moment.

| Scenario | States | Run by |
| --- | --- | --- |
| Two hosts, two stages, with each kind of rival | 460,195 and 229,526 | `make test` |
| Three hosts | 4,100,671 | `make test` |
| Three hosts, and the first leader halts | 1,380,026 | `make test` |
| Two hosts, and the first sealed folder is damaged | 282,326 | `make test` |
| The same, with the clean-up call by call | 6,666,951 | `make simulate`: 31 CPU seconds, 0.2 GB |
| Three hosts and the damaged folder | 66,788,248 | `make simulate`: 400 CPU seconds, 1.9 GB |

Three hosts have since grown to 41,607,153 states and six CPU minutes, or 8,207,277 with the halt. We have not found which change did that.
When they were counted, the first four took 18 s on two cores. The last two were measured before `--overwrite` changed the clean-up.

It found three bugs in the engine, all mended. In each, a host is paused while a damaged folder is withdrawn. Others finish
the job and delete the evidence of that, and the host then exits with a failure although the output is there.

| Name in `old-bugs.toml` | What the host says |
| --- | --- |
| `withdrawn-folder-gone` | The folder that it withdrew is damaged |
| `old-seal-believed` | The output is damaged, since it does not match the seal that this host had read |
| None any more | Its mount is wrong, since a replaced leader has made `out` again, without the marker |

The third can no longer be planted in one place. Since b47792a no late writer makes `out` again, and the checker finds the bug only if that is undone too.

A record's spare is taken to appear with the record, and each write of one is held against that. A spare that comes later gives no reader another answer.

In a further scenario, the rival has an edited mapper and `--overwrite`. It must use none of the old work, and the output must be the old one until
the new one is sealed, and the new one for good once it is there. That holds. The first leader dies there once it has tried its rename, since it would
otherwise have over 500,000 histories. A search that let it go on found [a false failure](bugs/storage/new-state-late-clean-up-fails-overwrite.md), which is mended.

Another finding is left. A replaced leader that wakes during or after the final clean-up finds a folder without its marker, and
tells its host that its mount is wrong. The checker allows that only once the output is in place.

## Planted bugs
`scripts/old-bugs.py NAME` plants one in a copy of the production code. All were caught at bfaa1ed, the first by the test `two_hosts_break_no_promise`.

| Name | The bug | What the checker says |
| --- | --- | --- |
| `lost-fence-ignored` | The committer ignores a lost fence | A phase is announced that is not in the log |
| `fence-stepped-over` | It tries the next number | A fenced leader has saved a phase |
| `seal-not-awaited` | It publishes though its seal has lost | Saved work is lost |
| `released-early` | It deletes superseded files before the record | Saved work is lost |
| `halt-past-fence` | A replaced leader's halt goes into the next epoch | That epoch was halted |
| `later-epochs-swept` | A late sweep deletes a later epoch's files | The latest leader has given up |
| `epoch-after-seal` | An epoch is opened after a seal | A record follows a seal that stands |

## What it does not show
- A host's threads run one after another. So a leader's sweep never overlaps its own commits, and no report comes during one.
  We planted a coordinator that counts a phase as saved once it has asked for it, and the checker missed it.
- The order in which a host looks at the log and opens an epoch is the test's own, and every launch's plan is written beforehand.
  `--overwrite` decides what to give up as it runs, but only on one host, and only for an edit that discards all tasks.
- A folder is deleted with all below it in one step, and in most scenarios so is all the work at the end.
- Stale caches, power cuts and failing calls are left to the [simulator](simulator.md).
