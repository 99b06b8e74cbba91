# The check of 0.3.0

An independent check of [the promises](../check/PROMISES.md) on real processes, by a model that wrote none of the program. It was aimed at what had changed last: [the team of all](teams.md#the-team-of-all), deliveries, tasks' view of `/tmp`, Python's resumes and kept alignments.
**In 1,106 runs with 5,950 faults, it found one narrow wrong answer and one job that did not end. Both are mended.** No output or delivered folder of `call` or Python had a wrong byte.
The check was then repeated on fresh seeds at 0bf508fa, a debug build with the last fixes. In 201 runs with 951 faults, no answer was wrong and no job hung. Finds 3 and 4 are open.

## Method
A driver, which is not kept here, starts each job on 4 to 24 hosts of one or two nodes. Each host has its own network namespace, and in most runs its own `/tmp`. They share 4 to 12 crowded cores, and one ext4 disk or tmpfs.
It records every command, exit status and line of stderr, `status` each second, and the bytes of the output and of each delivered folder as they appear. In most runs a user takes those folders away at once. A judge then reads the record.

| Job | Held against |
| --- | --- |
| `call` in 16 to 64 MiB a node: 12 to 40 small samples, 2 to 4 larger ones, a lone one, or a mix. From reads, kept alignments, gVCF rows, `--reuse` or a pinned sheet, with mixes of `--cram`, `--gvcf`, `--deliver`, `--each`, `--pgen`, `--sites`, `--shards` and `--cnv` | `--serial` from scratch. That covers the files of evidence. The other files of `evidence/`, and `checksums.tsv`, were left to `verify` |
| `stream` with tasks' files, `--reduce-each`, and patterns in `/tmp` while other names appear there. No two attempts give the same keys | Each line once and in order, and each task's lines and files from one attempt |
| Python: four steps, with tasks' files and a sorted table. A third have a driver | Plain loops |

The faults were kills of a node, a host, a third or half of the hosts, or all of them; pauses, some until the job had ended; SIGTERM and SIGINT; network cuts of up to four hosts; a second allocation; calls to storage that fail or hang; and a full disk.
They came about once a second, or at a line of the log, or just before or after a chosen rename or link, such as a delivery's. A job must end within 100 s of its last fault.
`check.py` added power cuts, damage, wrong mounts and MooseFS, and `campaigns.py` edits of the sheet.

The judge noticed all of 797 forged records. No rule was loosened. When damage to a Python step's files was added as a fault, the rule that no finished step runs again got P128's exception: from that damage on, for that step and later ones.

## Builds
| Build | Runs | Faults | Flagged | `check.py`, `campaigns.py` |
| --- | --- | --- | --- | --- |
| Three builds from before the team of all, up to 81e9b914 | 93 | 606 | 4 | 7, 0 |
| cd07396d and 3b6f95ff, with it | 215 | 1,209 | 7 | 2, 1 |
| 4bd45d54 | 468 | 2,469 | 18 | 84, 15 |
| 4ca2e594, with the fix of find 1 still uncommitted | 129 | 715 | 4 | |
| **0bf508fa** | 201 | 951 | 2 | 35, 8 |

None of the last column's failed. The last row had 124 runs of `call`, 47 of `stream` and 30 of Python. A leader was struck 362 times, and 596 of 986 folders were taken away.
Two of the first row's four were the listing of `/tmp` that 2e0f0997 had already mended.

## The promises
"Held" means that no breach was seen.

| Promise | Before the last fixes | At 0bf508fa |
| --- | --- | --- |
| P1, P6, P9, P121: the single machine's output, whole or absent | **Broken** (1) | Held |
| P4, P117, P127, P151: one attempt counts, with its files | Held | Held |
| P10, P15, P90: no output changes, and `verify` passes | Held | Held |
| P11 to P14, P30, P91: exit statuses and reruns | **Broken** (3) | Held in the runs. **Broken** by the script of 3 |
| P19: durable before it is announced | Held in `check.py` | Held, in three power cuts |
| P20 to P22, P26: saved work stays saved | Held | Held |
| P27 to P29, P92, P98: the job ends | **Broken** (2) | Held, within 41 s of the last fault |
| P119: a follower's loss opens no epoch | Held since the team of all, in 50 of 50 first losses | Held in 19 of 19 |
| P101, P102, P143: a folder is right, final, and comes once | Held for 3,912 | Held for 986 |
| P68, P138, P146: reuse, pinned rows and gVCF rows | Held | Held |
| P149: kept records | Held | Held |
| P125: what tasks see of `/tmp` | **Broken** (1) | Held |
| P73, P133, P136: a lost first host or driver, and a sorted table | Held | Held |
| P128: damaged files of a step | No wrong answer, but see the refusals below | The same |
| P17, P18, P39, P40, P43: no litter, survivor, panic or excess of memory | Held | Held |

## What it found
1. **A wrong answer with status 0,** in two runs. A job that was killed before its first save listed `/tmp` anew, and took in the names that its killed attempts had left. A mapper that counted its own files there gave 3 for 1. Reading them was refused. Mended by f2925340.
2. **A job that did not end,** in 19 of the 53 runs at 3b6f95ff and 4bd45d54 that had a slow reducer. If a call's time did not depend on its keys, its ration shrank to a few keys and stayed there. A burst of losses set that off under the default `--save-every`, and d638dbd3 did not have it. Mended by 4ca2e594, after which six of those seeds were run again, and ended.
3. **A false failure.** If a Python command starts again while its finished driver is in its last lines, the first launch's other hosts exit with 1, though the output is there. Open.
4. **A crawl with no error.** On a machine whose loopback is down, `call` took 90 s for three of a gzip lane's eight slices. d638dbd3 does the same. Open.

## Flagged, and not put down to the program
- Two runs gave `--reuse` another `--task-size`, which is rightly refused. The driver was mended.
- In one, the preloaded library opened a file for writing, which made a plain Python script a driver. Two more never began, since the driver had not brought the loopback up (find 4).
- One Python host was started while its storage gave `EIO`, and exited with 1, naming that. The others went on.
- Eight runs damaged the files of a Python step that draws random numbers. The resume did the step again, got other pairs, and refused to go on, with the remedy. That is safe, though P128 names no such refusal.

## Not tried
Real sizes and reads, more than 24 hosts, real machines, Slurm, NFS, Lustre, an ordinary account, and old releases' state. `--gvcf-from`, `--keep-going` under the driver, `logstep pin` itself, and `--overwrite` or `undo` beyond what `campaigns.py` does. Tables other than one sort of NumPy records, the refusal of a task's stray write, and the guard on a script's own files.
The features were held against `--serial` only, so a mistake that both make would pass. The exception is kept alignments, where up to two CRAM files of each run of many samples were compared with their inputs. Whether `call` deals a saved task again is known only from `status`.
