# A check of teams of several

An independent check of [teams of several](teams.md), deliveries, `--reuse`, `--each` and large values, on real processes, at a68bdbaf.
**In 390 runs with 3,949 faults, no output or delivered folder had a wrong byte, and no job hung.** It found three lesser bugs, and a missed goal.

## What was run
Each run had 4 to 20 hosts of 1 to 4 nodes on loopback, sharing six crowded cores and one disk. `call` had 16 to 32 MiB a node, and 6 to 36 samples of mixed sizes. In 295 runs, a team had several nodes.
A preloaded library counts the bytes written, slows syncs, and stops a process at a chosen call or line of its log. The driver then strikes that host, the leader or another. In most runs a user takes delivered folders away.

| Job | Runs |
| --- | --- |
| `--cram --gvcf --deliver` | 145 |
| The same with `--each` | 56 |
| The same with `--keep-alignments`, some with `--each` | 51 |
| A release from a pinned sheet, with mixes of those options | 86 |
| `stream`, with lines of up to 3 MB | 52 |

202 runs had aimed faults, and 188 a fault a second for up to 30 s. There were 2,337 kills, 1,085 pauses, 457 SIGTERMs and 70 SIGINTs. 1,475 struck the leader. Some hosts woke after the end.
The judge noticed 2,812 of 2,813 forged records. The other broke no promise.
One of its rules was loosened on the way. It excuses a second delivery if all of the launch died within 3 s of the first, and not only after one kill of all hosts. That cleared 23 runs. The guide says "the second or so".

## The promises
Numbers follow [the list](../check/PROMISES.md). "Held" means that no breach was seen.

| Promise | Verdict |
| --- | --- |
| P1, P6, P9: the serial run's output, whole or absent | Held. The recorded command line and `evidence/commands/*.uses` differ between runs, and were not compared |
| P10, P90: neither the output nor a reused one changes | Held, with inodes and dates |
| P11 to P15: exit statuses, reruns and `verify` | Held |
| P20: saved work never goes back | Held, by `status` |
| P4: one attempt counts | **Broken** in one report (2) |
| P27, P29, P92: the job ends | Held, within 75 s of the last fault. 22 jobs ended only after their stream of faults |
| P101, P102: a folder is right, final, and comes once | Held for 6,444. Some came again after all hosts were lost, as documented |
| P17, P18: no litter | **Broken** (1) |
| P39, P40, P43: no survivor, panic or excess of memory | Held |

## What it found
1. A host that is paused as it plans, and wakes while the job runs, takes the saved parts for those of a lost log. It leaves them, or a whole second output, in `OUT.replaced-0-*`.
2. Under kills, one report counted a task's reads twice.
3. `storage_written_bytes` omits what the sorter of CRAM input spills: 79 MB for a file of 1.9 MB, in 32 MiB. d638dbd3 does the same.

**Storage received over twice a calm run's bytes** in 11 of 280 runs of `call`, and in 32 of another 58, where half of the kills struck the leader. The worst was 3.3 times. `stream` reached 3.4, apart from `--reduce-each`, which was miscounted.

At 584fbfbb, a folder came twice though one host survived. 179bae9a probably mended that.

**Not checked:** network or power cuts (P19), storage errors, a file server, real sizes, `--overwrite`, `--gvcf-from`, whether saved tasks are dealt again (P21), and later commits.

## Repeated after the fixes
dc438603 mends the first find, and 46926854 probably the second. The third was mended later, by `api::ScratchTraffic`. The same driver then ran on d6d1bc72, whose engine is the latest, with new seeds: 246 runs with 1,879 faults, and no wrong byte or hang. It flagged two runs:

- A host exited with 1 after two SIGINTs within 15 ms. A second Ctrl-C quits at once by design, and the judge did not know that.
- A folder came twice, with the same bytes. The leader was paused for 5 s as it appeared, and all hosts were killed 0.3 s after it woke. The guide had said "the second or so", and now names the pause.

Storage got over twice the calm bytes in 14 runs, and 2.8 times at worst. Twelve of 95 jobs under a fault a second ended only after the faults did.

The simulator ran at ae950e03. The 20,000 seeds from 0 passed, and so did 5,000 from 240,000,000,000. Of 5,000 from 220,000,000,000, two failed: 220000001732 and 220000003879.
In both, the rerun of the finished job says that it "has not delivered" a folder. In the first, the user took that folder away between its rename and the reading of its mark, and put it back. So the log probably has no mark for it. That and the second delivery have [since been mended](bugs/samples/deliver-folder-taken-before-its-record.md).
The other ranges of `make simulate` were not run to their ends.
