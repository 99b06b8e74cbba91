# A check of errands and revisions

This is an independent check of [errands](errands.md) and of [losses that open no epoch](teams.md#revisions), on real processes.
**In 642 runs with 3,169 faults, no output or delivered folder had a wrong byte, and no job hung.** It found six lesser bugs, which are all mended.

## What was run
A preloaded library stops a process at a chosen call to storage, or at a chosen line of its log. The driver then strikes that process, its host, the leader, another host or all of them. Most lost hosts come back.
In 70% of the runs, a user takes each delivered folder away as it appears. The driver is not kept here, and was not tested on forged records.
Hosts were 2 to 16 processes on seven crowded cores, with a local disk and mostly slowed syncs. `--suspect-after` was 2 to 8 s, or else 300 s.

| Job | Runs |
| --- | --- |
| 40 patients of 20 kb, with `--cram --gvcf --pgen --deliver`, and `--shards` or `--sites` | 329 |
| 30 gVCFs and 10 patients' reads, with `--pgen --deliver` | 78 |
| 3 patients of 900 kb with a hot region, in 16 or 24 MiB. 40 runs had no `--deliver`, and so read back early | 165 |
| `stream`, with files of mappers and of `--reduce-each` | 70 |

| Build | What it adds | Runs | Faults |
| --- | --- | --- | --- |
| 3a43273c | Errands | 105 | 472 |
| 224b1f4f, a forerunner of 1039561d | Two fixes | 199 | 774 |
| A working copy of 83ee930e | Revisions, without the fix of batches | 44 | 120 |
| 221dc14f | Revisions | 95 | 763 |
| 8a1cb5ee | The second fix of counters | 155 | 863 |
| A working copy of d63854fe | The fix of stops | 44 | 177 |

The faults were 854 kills of a host or a node, 137 of all hosts, 1,366 pauses, 217 stalls of one call, 438 SIGTERMs and 157 SIGINTs. About 1,170 struck the leader.
About 745 were aimed at the last waves and ranges, 520 at deliveries, 340 at joining, 255 at reading back, 105 at publishing, and 485 at the map and commits. Another 720 struck members at random, about one a second.
151 runs spilled, 68 had over 12 nodes, and in 42 no aim was met.

## The promises
The numbers are those of [the list](../check/PROMISES.md). "Held" means that no breach was seen.

| Promise | How it was judged | Verdict |
| --- | --- | --- |
| P1, P6, P9, P117: the serial run's output, whole or absent | Digests at first sight, and `verify`. Only `verify` read `evidence/`, `samples.csv` and `checksums.tsv` | Held |
| P10: an output never changes | Inodes, sizes and dates, after all hosts have woken | **Dates can move** (5) |
| P11, P12, P91: status 0 means an output and all folders, and 75 follows a request | Every command's status | Held, but for 1 |
| P14: a rerun exits 0 | After every job | Broken by 1, and mended |
| P19, P20: saved work never goes back | `status`, every 1.5 s | Held. No power was cut |
| P4: one attempt counts | The report's counters, against a calm run's | Broken by 2 and 3. Held in the 199 runs since |
| P27, P29, P92: hosts rejoin, and the job ends | Within 120 s of the last fault | Held |
| P101, P102: a folder is whole, right and final | Each of 18,321 was compared as it appeared | Held |
| A folder that is taken away comes again only after "a failure in the moment after it appeared" | Arrivals, against the faults | Broken by 4, and mended. But see below |
| P35: no sound host is excluded | `status` and the report | Held. One was excluded as slow, in a run with a stalled call |
| P42, P43: spills, and memory | The report's own peak | Held |
| P17, P18: no litter | The folders after the last exit and after a rerun | Held, but for 6 |
| No errand waits for a silent host | Members paused, and never dropped | Held in a few runs. Waves of all nodes wait, and so does that host's own sample |
| Only the leader's loss opens an epoch | The report's epochs | As documented: a member's loss still opens one during a wave of all, or in a job without teams |

## What it found
1. A finished `stream` job whose tasks left a subfolder, and a file without a dot, refused every rerun and every late host. Mended in 5dfca76b.
2. A batch's counters all went to its first group, so the report counted too many bases after a loss. Mended in 1039561d.
3. Two teams in one record both counted a group that the first had only surveyed. Mended in 56246ad4.
4. A stop by SIGINT or SIGTERM published folders without recording them, so the resume delivered them again. Mended in d63854fe. In 12 runs since, it recurred twice, each time after a second Ctrl-C had made a host quit at once.
5. [Mended since](bugs/storage/late-writer-moves-a-published-date.md). An errand that wakes after the commit writes the same bytes into a published file, or sets its date. htslib may then say that the index is older than its data. Five runs met it, two of them on purpose.
6. Mended since. One run left an empty `.deliver.logstep-*` among the delivered folders, from a restarted host's probe.

**The "moment" is a whole delivery.** Folders are recorded a round at a time, so one fault can bring back all of that round's, also those that appear some seconds after it. That happened in 93 runs, to as many as 37 of 40 samples. That has been [mended since](errands.md#deliveries).

**Not checked:** network cuts, storage errors, power cuts, a real file server, over 16 hosts, samples of real size, `--overwrite` and `--reuse` under faults, whether saved tasks are dealt again, the bound on bytes to storage, times, and any later commit.

## Changes to fault tests
These were judged by reading. None was run.

| Change | Verdict |
| --- | --- |
| abf122ec, 9d911678, d63854fe | **Stricter.** Tests of steps moved to errands with their assertions, and there are more scenarios and planted bugs. |
| The storms in 83ee930e | **Stricter.** Three expected failures must now pass, with the same seeds. |
| The model checker under revisions | **Stricter, but for one point.** "Saved work is lost" now accepts a team's file under any host's name. Two records of several teams are asked for only without trouble, as in every earlier scenario with teams. |
| `blame.rs` | **Slightly looser, and justified.** An older view now counts as behind, as an older epoch did. |
| The simulator's `sync`, and `put_back` | **Justified.** Bytes that were written over and synced survive a power cut, and a folder that the scenario took away is not missed. |
| 33698334 | **Looser.** It narrowed the jobs of a failing test. 694692ae restores them exactly, and changes the engine instead. |
| 460faa2c | **A new excuse, narrow and justified.** A reducer that is silent for as long as a stall may be reported as one, on its own machine and for that time. The guide says so. |
