# Steady tests

**The problem.** The suite has over 800 tests on real processes. If each fails once in 5,000 runs, one run of CI in seven fails.
Some tests failed only on a crowded machine, and two failed only on an idle one. None of them found a wrong answer.

## A failure that needed a fast machine

At 5d5d6d5f both tests of `rehearsal.rs` failed in CI, though they had always passed on ours. The state folder held 28 files, and the test allowed 26.

The job leaves 14 files, and two more for each phase. The test allows 17, and three for each phase. Since cc7d7a14, a sample's file names went to the
provenance in one pair. With thousands of lanes that pair was over 64 KiB and took a file, so the eight samples added eight files.
A slow machine reduces the samples in several waves, and five phases were enough to hide them. A fast one needs only three. `--save-every 1h` gives three anywhere, and the same 28 files.

The test was right. The names now go in small pairs, and three phases leave 20 files.

## Failures that needed a crowded machine

These failed with 5 to 16 runnable threads for each core.

| Test | Cause | Now |
| --- | --- | --- |
| The emulated NFS hosts | They ran out of time | They run after the other parts |
| `overwrite` | It counted attempts where it meant tasks, and a straggler may have two | It counts tasks |
| `strays` | It gave its strays two seconds for 16 tasks | It waits until they rest |
| `watching`: `false \| cat &` | Both close their output before they exit, so the task can end first | It waits for them. See [the limits](../docs/limits.md#your-own-commands) |
| Python: the order of a set | It compared progress lines too | It compares the result |
| Python: a script's own classes | It expected no progress lines, which come after 2 s. With those forced on, no other test failed | It allows them |
| `bad_tasks` twice, `sick_hosts` | Starved tasks outlasted a `--task-timeout` of 1.5 or 2 s | Each host has a session |
| `bad_tasks`: a count of attempts | Probably a starved attempt was overdue, and got a second. We could not repeat it | The same |
| Python: a reducer that computes for long | Probably it got under a tenth of a core, which counts as a stall | The script has a session |
| `streaming`: a slow command | Its loop of 80 short sleeps took over 20 s, which counts as a stall | It sleeps once, for 8 s |
| `bad_input`: what a refused job leaves | A slow start also writes `waiting`, by design | It allows that file |
| `resume`: a changed input | It edits task 0, which one of two nodes may not have saved | A lone node saves first |
| `call`: bytes moved at 6x | It had room for one second attempt, and two failed it | It counts the reads of a lone thread |
| `cram`: a dry run's advice | One of two nodes mapped more than its share, and spilled | It tries the advice for one node |

**Sessions.** Mappers run at a lower priority, so that they leave room for their own host. In the suite they gave way to every other test as well.
Linux shares the processors among sessions first, if `sched_autogroup_enabled` is set. So each host of a light job now starts under `setsid`, and no timeout had to grow.
We ran eight such tests beside 96 spinning processes on four cores. Without sessions, two failed and three had not ended after 100 s. With them, all passed in 28 s.
Heavy jobs get no sessions, since the harness and the file servers would then share one part in dozens.

## Chance

Ten files of property tests drew new cases in each run. `make test` now fixes their seed.

## Margins

We rewrote each comparison in the process tests' assertions to log both sides. Then we ran them on a crowded machine with a disk, and with a high CPU weight, tmpfs and AVX2.
These measured figures came nearest to their limits. None varied much.

| Test | Figure | Limit |
| --- | --- | --- |
| `call`: bytes moved at 6x, over the need | 1.18 | 1.25 |
| `loading`: bytes served, over one read | 0.96 | 1.05 |
| `cram`: foretold over real traffic | 0.83 | At least 0.75 |
| `file_sweep`: file calls of a delivery | 37 | Over 30 |
| `memory`: a CRAM of one deep region, in 45 runs | 60 to 70 MiB | 80 MiB |

On tmpfs the test with a cgroup for each node fails, probably because the output then counts as its writer's memory.

## Time

The process tests use about 70 minutes of CPU time, which is a third of what 32 cores have while they run. So CI mostly waits for a few long tests.

| Change | Saves, by estimate |
| --- | --- |
| GlusterFS and both versions of NFS run side by side | 75 s of 153 |
| Two tests that wait for 200 s start first, and `file_sweep` has eight threads instead of four | 70 s or more |

We did not install the tests' packages during the build. That might replace a library under the compiler, and only a fresh machine would show it.

## Three that failed once

| Test | What was tried | Cause |
| --- | --- | --- |
| The giant key under a cgroup for each node | It fails 3 times of 3 with its folder on tmpfs, and 0 of 14 on ext4 | Shown. Files on tmpfs are charged to whoever wrote them, and cannot be written out. The test now says that it is skipped there |
| `appending::each_byte_is_written_once_and_read_once` | 210 runs of the test and 670 of its job, most on crowded cores, and some with a delay put into the report. None failed | Not shown. Its lower bound has under 1 KB to spare, and a node took its usage just before its answer, so the last bytes could miss the seal. That order is mended. The test now prints its figures |
| `bad_tasks`: a count of attempts | Nothing more | Not shown |

## Three that lost two submissions

With about 2,000 cases on real processes, one failure in 5,000 refuses a third of all submissions. Three tests had each failed a run of CI, and passed before and after.

| Test | Cause | Now |
| --- | --- | --- |
| `memory::a_sample_of_very_many_lanes` | A sample's lists of files lay outside the pool, and the peak was 69 to 79 MiB against 80 | The lists are [smaller, and are compared a page at a time](pinned-sheets.md). `--reuse` has the same limit as a first run, and not 238 MiB |
| `views::most_hosts_cannot_overwrite…` | A planner that refused was content with any one answer, and gave the only host with other mounts 5 s | It awaits an answer for each table of mounts. A test pauses that host for 7 s as it opens the names. That fails without the fix, and passes with it |
| `python::the_modules_tests_pass` | Not shown. It hid 955 cases, and CI's log had been cut before their names | Each case is a test of its own |

The tests also disturbed each other, in three ways.

- **The load was unseen.** `take_turn` was a lock within one process, so clippy, `check/` and the other test programs ran beside the tests of memory.
- **Kills for want of memory were counted for the whole machine.** One test's deliberate kill could change another's verdict, and so could another user's job on a shared host. They are now read from the job's own cgroup. The machine's count remains for a process that has none.
- **Every test saw all processes.** The program and the harness search `/proc`, which took longer the more tests ran, and a host waits for a dying process of its own name.

### One scheduler

| Option | Verdict |
| --- | --- |
| Make `take_turn` a lock on a file | It keeps each weight beside its test, but is a scheduler of our own, and leaves pytest's cases hidden |
| cargo-nextest, with pytest as one test that prints its failures | Eighteen workers would still be unseen load |
| **cargo-nextest, with a small harness that lists pytest's cases** | Chosen. Each case pays for starting pytest. The weights moved to `.config/nextest.toml`, by module |

`scripts/apart.sh` gives each test a PID namespace. Process ids then repeat from test to test, so it also gives each its own `/tmp` and `/dev/shm`. We did not give each a cgroup: only three tests need one, and they make their own.
Our first version set `TMPDIR=/tmp`, and that alone failed a test of `$SLURM_TMPDIR`.

### What an overloaded machine found

We ran the suite with 24 to 32 slots on eight cores, beside compilers, at a load of 150 to 420. That is several times what CI sees.

| Test | Cause | Now |
| --- | --- | --- |
| `sick_hosts::a_leader_that_meets_its_error_again…` | A fault of the program. A member that could not read the log exited at once if it had no link to another, and the others were just changing theirs | It has the 30 s that an outsider has |
| `repeated_losses` | It needs each key reduced between two losses 5 s apart | It is a test of time, and runs with those |
| `slow_reducers::but_not_once…` | A key took 1.7 s in place of 0.1, and the reducer was taken for stalled | It is a test of time too, and its host has a session |
| `hidden_folder::they_outlive_the_restore_of_a_log…` | A fault of the program, in one run of four. If the last heartbeat told of more records than the restored log had, a host stopped counting at the epoch's opening. It then took the other records for signs of a running job | It counts them from what it knows |
| `slow_hosts::a_host_with_a_slow_link…` | It waits for a held reducer to be given up, and that deadline grows with the times that have been measured | It runs with the tests of time |
| `large_files::no_slice_of_a_damaged_file…` | A fault of the program. The leader ended while its note of bad tasks was being synced, so the note stayed a draft, and the repaired lane was refused | A whole draft is read too |

**Two slots for each core were too many.** With 64 slots, and other tests beside them, 58% of the processors' time went to the kernel, mostly to its lock on the list of processes.
Many tests poll in a shell loop under the tracer, so that load grows with the slots, and slows the tests that compute. The scheduler now has one slot for each core.

**Two mistakes of the move.** The NFS scenario first ran as a `Job`, whose network is only a loopback, and so could not fetch its kernel. And a guard of 20 minutes for each test ended three sound ones on the overloaded machine. It is now 45.

`sick_hosts::a_host_that_cannot_publish…` failed once in a full run. Its sick host touched a file in each trial, so the trials were given up, and a slow job let that host rejoin before the end. It now leaves the file alone if it is there, and so fails its trials until it is mended.

## Two more that lost a submission

The first whole run in the new layout failed two of 3,462 tests. Neither could be made to fail again, so both causes are inferred from the logs and the code.

| Test | Tried | Likely cause | Now |
| --- | --- | --- | --- |
| `hosts_that_wait_for_others_each_write_a_note…` waited in vain for three notes, though three hosts had met | 654 runs of its scenario | Two hosts drew one name. `fastrand` seeds each thread from the clock, which here has steps of 10 ns, and the hosts leave a sync of the same folder together. Drafts, parts and logs are named in the same way | Each thread is seeded by the kernel |
| `a_host_whose_link_is_too_slow_to_plan…`: the slow host was overtaken, but not excluded | 35 runs, some beside heavy writes. Our first guess, a slow disk, did not show | The second planner blamed the first only if its own plan took under 2.5 s. It takes about 1.3 s, and the failed job took 2 to 3 s longer than usual | The bound is the 5 s after which any plan is overdue. The first planner has then taken at least twice as long |

## A fault that outlasted the promise

`a_delivery_outlasts_a_full_disk` failed the first six attempts, and the job must outlast 30 s. Each pause is as long as the outage so far, up to 10 s, so the sixth attempt comes after 26 s if one takes a second, and after 32 s if it takes 1.4.
The job then gave up, as the guide says that it does. The disk is now full for 28 s, however many attempts that takes. An independent review rejected 25 s, which would miss the attempt at 26. The tests of a listing and of a sliced BAM beside it had not failed, but had the same flaw. Their disks are now full for 25 s and 28 s. A listing is tried three times a second, so its 60 attempts had taken about 20 s.

## A GlusterFS client that had lost a brick

`file_systems::gluster` once waited until its time limit. Its input could not be written, before logstep had started: the client had greeted both bricks within 3 µs, refused the second for a "changed" volume id
that equalled its own, and logged "Needs remount". We infer a race within the client. The rig now mounts again until both bricks are connected. The scenario and its limits are as they were.
The race was seen once, so the second mount has not been seen to happen.

Each rig now says if it did not start. Those of GlusterFS and NFS exit with 3 before any scenario has begun, and are then started once more. A scenario that fails is never tried again.
