# Errands

Code: `crates/protocol/src/coordinator/{errands,assembly,ranges}.rs`, `crates/protocol/src/message/errand.rs` and `crates/node/src/errands.rs`. This is step 7 of [teams](teams.md).

## The problem
Auditing, joining, reading back, delivering and clearing up were *steps*. The leader cut a list into one share for each node, and waited for all nodes, even those with an empty share.

- One silent host held up the output until membership dropped it, and the next epoch began the round again.
- A delivery needed all nodes, so teams and deliveries took turns.
- Nothing limited the reading. On [250 machines](where-the-time-goes.md#what-stands-in-the-way), all CRAMs were read back the moment that the map was over. The server offered 190 MB/s to a link of 100, dropped connections, and that cost 69 s of 376.

## The design
An *errand* is a piece of such a list, for all threads of one node: about 64 MiB a thread, or an even share if the list is short. So a small output still takes one tick.
The leader deals one at a time to each node that is free, within a window like the map's.

### How the leader learns of a lost errand
| Option | Outcome |
| --- | --- |
| Membership tells it which ranks are gone | Not built. It misses a silent host, and orders or answers that are lost while the tree is built anew. |
| Each errand is a step of a team of one | Not built. A node is in one team at a time, so it could not deliver while it reduces. |
| **Each report lists the tickets at work** | Chosen. One that is missing after its orders have been seen is lost, whatever the cause. Tickets are consecutive, so the list is a few ranges. |

A silent node's errand waits 3 s more. A node counts as silent after as little as 250 ms, and a crowded machine would otherwise do much work twice.

### An attempt that wakes late
The first answer counts, and other attempts are recalled. Joins, links and readings were safe already, since a node of an earlier epoch could wake in them. Two things were not.

- **Its errors.** It may find its folder gone. That would have ended the epoch, and counted against its host. The node cannot know that it is stale, and a recall may still be on its way.
  So it keeps an error to itself until the leader has answered a later report. Those orders have the recall, if there is one.
- **Its parcel.** It could put back a folder that another node has delivered, and that the user has taken away. Two attempts would also share a folder in the outbox, and one could delete what the other publishes.
  So a parcel is never dealt twice. The delivery ends without it, and the next closes the outbox, as a new leader would, before it takes that group again.

### The throttle
Errands have a window of their own for each purpose, fed by the map's probe. We did not share the map's: that counts tasks which mostly compute, and would let as many pure readers start. And one long early reading would hold up the joins.
A stretch of a joined file is now at most 1 GiB. It was a 256th of the file, which a lost writer would have had to do again.

### Deliveries beside waves
The assembly is no longer an activity of all nodes. Three things had relied on that.

- `health` took any new wave to mean that failed work had succeeded. A failed errand now stays open until a delivery succeeds, or the parts change.
- A discard may now come while a delivery is planned, which would then lack files. It ends the delivery.
- An errand's bytes would hide a reducer that hangs. They count as a save's do.

A stop used to halt at once, while nodes went on publishing. An independent check had 19 folders delivered after Ctrl-C, and again by the resume. The leader now deals no more parcels, and waits up to 8 s to record those that are out. A host that is leaving waits for that too. Folders can still come twice if a host dies at that moment, as after a second Ctrl-C.

The last stage still waits for the deliveries, since one may find an input changed, or set a group aside.

## The last stage
It was a wave of all nodes. A loss ended it, and kept only the parts that had been committed. A silent host held it up, and no wave started while one was silent.
Its pairs are all on storage, so any node could reduce any range. But a range has a little of every run.

| Option | Outcome |
| --- | --- |
| Every range is read from storage | Not built. For 1,000 small patients on 8,000 nodes it is 8 million reads of a few bytes, each of which costs a block and an index. The shuffle reads nothing, since nodes keep copies of what they have saved. |
| Teams of several, each of which shuffles a range | Not built. Each team needs a mesh, and reads every index. With 100,000 runs a team also needs over 100 members, or each has more runs than one merge can read. Such a team is lost nearly as often as a wave. |
| Merge the runs first, a few hundred at a time | Not built. It writes all evidence again, in every calm run, and needs a new entry in the log. |
| **Shuffle if that can be had, and deal the reducing as errands** | Chosen. The shuffle only fills each node's memory. A range whose node is lost is read from storage, once. |

So a calm run moves the same bytes as before. The shuffle is left out if one has been cut off, if two epochs have saved nothing, or if a node has been silent for 3 s.
Errands then sketch the runs, each index once, and the leader cuts ranges from that.

**No storm of small reads.** Ranges are as many as it takes to fit a node's memory. There are more only while a range still reads 256 KiB of each run, or all of them make at most 8,192 reads. A lost range goes to four nodes at most.
A node merges a few runs at a time into its inbox, as if each few were one sender, so it opens no more files than a merge may, and spills nothing for their number.

**Exactly once.** A range has one attempt whose parts count. When that is lost, its ticket counts no more, and the keys that it has not reported become new ranges.
An early report of parts may be lost as the tree is built anew, so the answer repeats them all, and the leader drops those that it has.

**What it costs at size, by arithmetic.** For 100,000 runs of 600 MB on nodes of 100 GB, ranges from storage read 500 KB of each run, and its whole index, which may be 1.3 MB. That is up to 3.6 times the evidence, or 5% of the campaign's bytes.
Most of an index is its sketch, which a range does not need, but one checksum covers both. Each range also reads every manifest. Split the index first, if campaigns meet this path often.

**Not mended.** A host that falls silent during the shuffle itself holds it up until it is dropped. A job of one stage keeps its waves, since its pairs are not all on storage.

## Measured
`bench/many-hosts --hosts 32 --patients 120 --seed 9311 --fault pause`, with all hosts on four cores of a crowded machine, in turn, twice. Tests shared those cores at times. Every output equalled the serial run's.
These are the seconds from the first epoch, with the bytes to storage over the calm run's in brackets. Any loss still opened an epoch.

| | Before | The output by errands | The last stage too |
| --- | --- | --- | --- |
| Calm | 33.7, 41.8 | 34.8, 33.2 | 33.6, 33.7 |
| A pause every 6 s | 73.9 (1.45), 61.9 (1.52) | 74.1 (**1.93**), 71.1 (1.47) | 66.6 (1.62), 60.9 (1.54) |

**So calm runs cost the same, and any gain under pauses is within the noise.** A paused host is dropped there in under 2 s, before its errand would be dealt again, and the new epoch ends all errands. They pay off only where the epoch goes on.
In the simulator, a pause of 100 s in an errand holds the output up for as long if errands are not dealt again. As it is, the job ends meanwhile. The throttle has only its unit test: these files are too small to be read early, and we had no 250 machines.

## Checks
Seeds from 220,000,000,000 pause a host in a range or another errand, with `--suspect-after` so long that it is never dropped. The job must end without it, or it wakes some calls later. If it was packing a parcel, the user takes that folder away just before.
The model checker has a node that falls silent in the link, and makes it once its leader has ended, in every interleaving with a rival. `crates/sim/old-bugs.toml` plants the risks under "Errands".

A build in which no last stage shuffles passed 200 seeds with named groups, and the tests of teams, shards, appending, and 2,000 samples in 32 MiB. On real processes, no test forces that path yet.

**What the checks found.** With late parts planted, keys were *missing* from the output, where we had expected them twice: the leader dropped any part whose first key it had. It now halts unless a part is wholly new or wholly known.
Four of the first 300 fresh seeds with such pauses failed. We first took their kinds of job out of the scenario, which was wrong, and they are back.
One was the engine's fault. A task waited for a paused host's cursor for all of `--suspect-after`, and was taken for hung after a minute. It now waits 30 s at most, and then finds the cursor itself.
Two had a key whose reducer lasted as long as a stall, which the simulator excused for a while. Its job now says that it is at work, as a real one must, and the excuse is gone. In the last, the user's folder was still away as the job ended.
One fresh seed in 250 met an older crash. A team whose shuffle lasted a second had its links measured by the epoch's ranks.

## After 250 machines
[That run](where-the-time-goes.md#with-teams-revisions-and-errands) showed what follows. Its records gave the causes. None of these changes was timed by itself. In a later run with all of them, the link was still idle for 8 s before the joins, so the notes were at most a third of that wait.

| What showed | Cause | Change |
| --- | --- | --- |
| 23 ranges ran on one core, for 200 s | Errands went to the highest free ranks | The host that has fewest comes first |
| The link was idle for 12 s before the joins | We had blamed the rounds' barriers, which took 2 s. The leader read 8,000 notes, eight at a time, and its core was idle for half of that time | 64 at a time |
| 29 s after the seal | The leader deleted each file's first name, which took 10 s. It then opened each file, most twice, which took 17 s | Two rounds of errands |
| Under losses, that was done twice at once, and took 75 s | We had blamed the stall after 20 s. But a loss had made the leader's host propose a view. It met the seal, and published beside its own node | For 30 s it leaves that to a leader that is sound |

### Laggards
An attempt lags if it has made no progress for 10 s, or has taken over 10 s and three times as long as those that have ended, allowing for its size. If over a quarter lag, on several hosts, storage is taken to be slow and nothing is done.

| Option | Outcome |
| --- | --- |
| Give it up, and cut what is left among four nodes | Not built. One hot key would start again, and a reducer that always hangs would never be reported. |
| **It races a second attempt on another host** | Chosen. That is never slower. A stall ends the epoch only if both are stuck. |

The two attempts at a range may cut their parts at different keys. So from the start of a race, only those of the first to end count. A job with side effects has no races of reducers, and a parcel has none.

### The last check
Nodes only pass files: by the date that they were linked with, or by a bookmark. The leader reads any other, lists the folder and renames it. After any trouble it does all alone, as a rerun does, so one routine still judges damage.

An output of up to 128 MiB was read twice, since that was quicker than to wait 2 s for its dates, though not on a slow server. From 16 MiB on, that reading now ends after those 2 s, and the dates decide.
To read it only after the seal would save more, but all damage would then cost a withdrawal.

### Deliveries
A round was recorded when all of it had ended, so one fault brought back up to 37 folders. An errand now has at most 16 parcels, packs them all, renames them all, and is recorded at once.
That leaves the folders of a host that is lost before it answers, and those that appear while there is no leader. Each parcel therefore has a stub in the outbox, which outlives it. Whoever closes the outbox takes a stub without its parcel as delivered.
At first it then deleted the outbox. In one of 14 runs with two faults, the second came before the record, and 32 of 40 folders came again. The outbox now stays until the record has them.
In 52 such runs since, on five hosts with kills and pauses just as the first folder appeared, none came twice and none was missing.
Stubs count only within a launch. We weighed keeping them by the folder's checksum, but a stale one would then keep `--overwrite` from replacing a damaged folder, and a missing folder is worse than a second.

## What remains
- The leader alone merges the notes, runs `Job::finish`, writes the list of checksums and the report, lists the sealed folder, and deletes the bookmarks. All that still grows with the samples.
- Rounds of joining still end with a barrier, and the leader sleeps 2 s before it dates joined files. Records wait meanwhile, though teams work on.
- A parcel that hangs on a host that answers still ends the epoch after 20 s.
- The index took 43 s on those machines, against a floor of 20. Of their one core, logstep and its calls to the kernel took 27%, or 5 ns for each byte that it received and sent on. The tunnel and interrupts took 44%, and the hypervisor 24%. So only fewer bytes would gain much.
