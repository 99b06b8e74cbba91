# An independent reading

Someone who had written none of logstep read it at 41df434, with nothing but the repository. The task was to follow one pair
from `Job::map` to the output, and one killed host from detection to resume, by the two diagrams of ARCHITECTURE.md.

Every file that the diagrams name was there, and did what they say. The trouble lay between the boxes, in words that were
never defined, and in the comments.

## Where the reader got lost

| Place | Why | What changed |
| --- | --- | --- |
| `node/collector`, the second file of the walk | "Turns the pairs of some units into a run set." *Unit*, *piece* and *pack* were not in the glossary | Added, with *part*, *sketch* and *splitters* |
| From a finished task to "accepts the first attempt" | Tasks are finished, claimed, accepted, held and saved, and nothing gave that order. The node's half is under `coordinator/`, which the glossary says runs on the leader | A glossary row, and a pointer. The file has not moved |
| From `node/member` to the scheduler | The diagram skipped `node/leader`, and nothing said who starts a wave | Both are named |
| A killed host | The diagram had only a host that "falls silent". A kill is found another way, by a refused connection in `host/peers` | A paragraph follows it through `membership`'s files |
| `host/event_loop` | `opening`, `opened`, `Seat` and *outsider* were used as if known | In the glossary, and at the top of `membership` |
| "Each host tells its nodes" | That happens in `host/nodes`, which was not named | Corrected |
| `process::shows_its_files` in `node/member` | Its comment did not say that this tests whether the host has died | Rewritten |
| Words with two meanings | *Stage*, *task*, *cursor*, *report* and *heartbeat*; and the types `Sealed`, `Trial` and `Tally` | The words are listed under the glossary. The router's `Sealed` is now `ReadyFrame`, the benchmark's `Trial` is `Benchmark`, and membership's `Tally` is `ViewPlanner` |
| The journal | Old pages said "not mended" of things that have been, and used names that the code no longer has | Notes at the top of those pages, and [a table of old names](README.md#old-names) |

## The comments

Over 800 comments were rewritten, of about 3,600 in `protocol`, `engine`, `collective`, `store`, `net` and `launcher`.
Hardly any was false. They failed a newcomer in four ways.

| Fault | Before | After |
| --- | --- | --- |
| The reason, without the decision | "A node whose host has been killed fails for want of the shared files. The job need not." | "If this node's host has been killed, the error probably comes from its shared files being gone. That must not fail the whole job." |
| A fragment that leans on its neighbour | "Of those three." | "How long the finished, claimed and held tasks have waited to be saved." |
| A figure of speech in place of the mechanism | "Away while it works." | "`None` while it carries out an effect on another thread." |
| A private word where the field has one | "Cancelling loses nothing." | "It is cancel safe." |

No behaviour changed. Each comment was rewritten from the code beside it, by one reader, and nobody has checked them since.

## Left as it was

- `opening` and `opened` would be clearer as `epoch_record` and `logged_epoch`, but are used in some 200 places.
- `Answer` was four types. Two are renamed, and it is still both a node's result and a message of the handshake.
- Many comments still say "gives" for "returns", and "takes" for an input to a state machine.
- A few comments of `api` and `io` were rewritten too. Those of the tests, the simulators and the jobs were not read.

## A second reading

After the control plane was rebuilt, another reader followed one pair, one commit and one sick host from ARCHITECTURE.md,
through some twenty files of `node`, `coordinator` and `judge`. Every file that the map names was there. The host's event loop,
the router and the log's protocol were not read again.

| Place | Why the reader got lost | What changed |
| --- | --- | --- |
| `coordinator/wave` | Nothing said in one place what a wave's steps are, and the map lacked the fifth, *write* | The steps are listed there, and the map has all five |
| `node/steps` | The write step is answered by `Shuffled`, and `bytes_per_pair` is of a pair of *nodes* | Comments |
| `node/reducer` | "Only the last stage's pairs are kept to the end, and the files are listed with them" | It says which stage may append, and then why |
| `coordinator/commits` | A commit waits for the nodes to obey some orders, and no reason was given | It waits for the job's counters, and says so |
| `coordinator/activity` | The diagram had a loop between the wrong two states | Corrected |
| `coordinator/health` | `Epoch` was not an epoch, but whether one is about to end | It is `EpochState` |
| `judge` | **False:** "silent hosts are not judged here". One that keeps falling silent is | Corrected |
| `judge/speeds` | **False:** a verdict comes "if together they have cost more" than an epoch. It comes once any one has | Corrected |
| `judge/failing` | A *trial* comes before an exclusion here, and after it everywhere else | Noted under the glossary |
| The map | **False:** that imports point one way within a folder, and that hosts are excluded only between waves | Corrected |
| The map | It knew nothing of `--overwrite`, of `state/format`, or of what `logstep call` does | Added |

### The tests that had changed

The same reader went through what had been changed in tests and checkers since 40ce9da. Most changes were as strict, or
followed a change of behaviour that was meant. These were not:

| Test | What had been lost | Now |
| --- | --- | --- |
| Hosts that arrive during a reduce | It no longer waited for all three nodes to reduce, nor checked that anyone joined | Restored |
| A large file is repaired | Only the choice of tasks was tested, and not which saved work is kept or refused | Restored |
| A host on probation | Nothing showed that failed trials become rarer | Restored. It allows 125 an hour, where the old checks were under 50 |
| The swarm loses a reader | The lost host had to have read 50 chunks, and then only 10 | Restored for host 2, for which 31 chunks are read again. **With host 3 lost it is 64, and the bound is 32** |
| The simulator: a call into the job hangs | One such call excused its host's exclusion | Only a call to storage does, as before |
| The simulator: a blind host | It no longer saw its own files, so it always missed the folder's marker and knew that it was blind | Restored. That showed a fault in 20 of 100,000 seeds, which is [mended](simulator.md#100000-seeds) |
| The simulator: the user kills a hung node | It was excused in an epoch of one node. Now also if the other nodes fail every task, or a bad or oversized task is among three hosts or fewer | Restored in 160920a |
| The simulator: a reducer is given up | A new excuse, once any four reducers have gone wrong by chance | Removed in 160920a |
