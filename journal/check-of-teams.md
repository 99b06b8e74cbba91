# A check of teams and group commit

This is an independent check of [teams](teams.md). Teams form only in a job of many samples, and `check/campaigns.py` draws ten at most, so it was given more.
**No run gave a wrong answer, a wrong exit status or a hang.** The check was small: it was stopped after 13 minutes, since the machine was overloaded.

## What was run
All hosts were processes on three crowded cores, with a local disk whose reads and syncs were slowed. The builds were 845289c1 and, until that was built, e708fef5, which has teams but not the fix of c321b51d.

A *campaign* had 25 to 61 patients with genomes of 20 kb, on 3 to 6 hosts, with `--cram --gvcf` and `--memory` of 16 to 256 MiB. Its driver is not kept here, and was not tested on forged records.
A *history* is one of `check/campaigns.py`, changed to draw 24, 32 or 48 such patients and 3 to 6 hosts. Its faults include network cuts, storage errors and missing mounts.

| | 845289c1 | e708fef5 |
| --- | --- | --- |
| Campaigns | 33, from seed 7,420,000 | 31, from 7,410,000 |
| With `--deliver`, a bad sample, a pinned sheet | 14, 7, 6 | 14, 6, 7 |
| Hosts killed, nodes killed | 75, 32 | 48, 22 |
| Pauses of 0.7 to 9 s, with `--suspect-after 2s` | 85 | 46 |
| SIGTERM | 40 | 21 |
| Of all those, on the first host alive, which mostly leads | 158 | 95 |
| All hosts killed, and the job resumed | 24 | 14 |
| Samples reduced by teams | 781 of 1,479 | 1,011 of 1,308 |
| Histories | 2, from seed 7,430,000 | 10, from 7,400,000 |
| Their launches, and faults | 20, 25 | 100, 107 |

Teams ran in every campaign and history, by its `report.json`. Nine more campaigns and four histories were cut off, and are not counted. Three of those histories had finished 33 launches, which showed no breach.

## The promises
The numbers are those of [the README](../README.md#the-promises) and [the list](../check/PROMISES.md). "Held" means that no breach was seen.

| Promise | How it was judged | Verdict |
| --- | --- | --- |
| 1, P6, P97: the serial run's output | Digests at every exit with 0, and `verify`. `evidence/`, `samples.csv` and `checksums.tsv` depend on dates, so only `verify` read them | Held |
| 2, P91: status 0 means an output, and 75 follows a request | The status of every command | Held |
| 3: a phase is announced only once it is saved | `status`, twice a second, never showed fewer tasks than had been announced or shown | Held under kills. No power was cut |
| 4, P98: no saved task is dealt again | No lane of a sample was aligned once `status` had shown it as done | Held, but see below |
| 4: one attempt counts | The report's count of bases, over all launches, equalled the lanes' | Held |
| P92: hosts rejoin, and the job ends | Within 150 s of the last fault | Held |
| P101, P102: a folder is whole, right and final | Each of the campaigns' 1,241 was compared and verified as it appeared | Held |
| P104: a bad sample holds back nobody | Status 1 named its file, all others were done and delivered, and the mended job was right | Held |
| P68, P105: pins and `--reuse` give a fresh run's output | The pinned samples' reads were deleted first | Held |

**Not checked:** promise 5, since neither spills nor memory were looked at; a real file server; more than 12 nodes; samples of real size; a kill a second; fresh seeds of `check/check.py` or the simulator; and any commit after 845289c1.

Three things were noticed:

- **The judge raised a false alarm** in history 7,400,005. The job reused the folders that it delivers to. A change of sex put one in the way, the driver deleted it, and so that sample was rightly aligned again. `saved_work_rests` counts that edit as free. This is not mended.
- In campaign 7,410,029, a lane was read after its sample was done. Three paused hosts woke in that run, and one probably finished an old task. The driver then began to note which process reads, and it did not recur.
- In four campaigns the report's first-stage waves add up to one or two samples too many. A sample that is cut appears in each of its waves, which would explain it, but their state was not kept. Their outputs and counts of bases were right.

## Changes to fault tests
These were judged by reading. None was run.

| Change | Verdict |
| --- | --- |
| `saved_work.rs` asks only for the named runs of a pack to be durable (451b8387) | **Narrower, and justified.** A run is its index and the blocks that this lists, and all of them are asked for. Other bytes are no part of the record. If an index was never synced, or fails its checksum, the whole file is asked for. So is a team's own file. |
| A hang's 300 s count from when it strikes (b1df8bbe) | **Looser by the wait for that, and justified.** The limit is meant to run from the last fault. Each hang uses up a drawn fault, and the hour's limit stands, so a livelock cannot renew it. The seed that led to it, 48530, was not seen to pass by it. |
| `blame.rs` passes over an exclusion that an old epoch repeats (b1df8bbe) | **Justified.** The same host and reason must have been judged before, and the speaker's epoch must be behind. A second, real exclusion in the same words, from a leader that is already overtaken, is now judged only if the excluded host tells of it. Seed 53704 was not seen to pass by it either. |
| `seeds.rs` in 4033dc25 | **Stricter.** It adds two tests, and changes no seed or limit. Seeds from 210 to 300 billion no longer edit their job, but no earlier test used those. |
| `seeds.rs` in 3fafecfb | The ignored replay of ten old seeds is now expected to pass. That is no evidence, since their course has moved, and several of [their causes are open](bugs/open/new-control-found-by-fresh-seeds.md). |
| `commit_protocol` in d71f596a and 4033dc25 | **Stricter.** Every scenario and invariant stays, and there are three more scenarios. One gap: "saved twice" and "reduced twice" hold an entry against earlier records, and not against the others of its own. There only the check of counters could notice. |
| The coordinator's tests in d71f596a | **As strict.** The bench no longer skips a wait that is gone, and `commit` fails unless its record has one change. Three tests are new. |
