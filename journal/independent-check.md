# The independent check

There have been ten checks. [The tenth](#the-tenth-check) is of the present code.

The first six checks were of the first version, up to 1202b75. It promised that no saved task is *started* again, and
kept that with [leases](leases.md). Both are gone: the promise is now that none is *dealt* again. "The simulator" in
those checks is [the first one](first-simulator.md).

`check/` was written from the requirements, the interface and the guides, without sight of the code.

    sudo check/check.py --seed 1 --count 10

## The promises

`check/promises.py` has a function for each of these.

- The output equals the pipeline's or the serial run's. It is whole or absent, and never changes.
- Exit status 0 means output, 75 follows a request, and a failure has a stated cause.
- What is announced as saved stays saved, through a power cut too. No saved task runs again.
- The job goes on without a silent host, ends once the faults do, and leaves no process behind.
- On a finished job the command exits at once.
- A node stays under `--memory` plus 48 MiB.
- Only the output and the state folder are written, and no data stays in the latter.

Tried by hand: refusals of changed jobs, inputs and sheets; bad FASTQ; huge lines; odd paths;
`--dry-run`; damaged logs and sealed outputs; injected I/O errors; the VCF's form.

## The method

A seed picks a job, a site (an ext4 image that can fill up or lose power, or the rig) and up to
seven faults. What a user sees goes into a record, which is judged afterwards. Each clean record is
then doctored in a dozen ways, and every one must be noticed. With `fsync` stubbed out, logstep
failed all three power-cut schedules that it was given.

790 schedules ran on four builds, from 2605fa2 to 1146046, at load averages of about 90 to 300, and
9 failed. Some used other fault lists (mostly damage, or outages of 70 s), and the lists grew as the
work went on, so a seed from before the last build may now draw other faults.

One of those failures was the checker's: it killed the rig's script in place of a node. So were
three in a first batch, not counted, where another namespace kept a dead file system mounted.

Limits: at most four hosts. Reruns of saved tasks are counted for `stream` only, and only until the
first damage. A start is excused for a second after a save, and during a cut or its host's pause.

## Findings

What was found by 1146046, and what came of each. Every fix has a regression test.

**A wrong answer, with exit status 0** (a76b2d6). A part that was damaged while its reducer still ran
was published. The last wave's parts were thought too fresh to need checking, but a part lies on
storage for as long as its reducer runs. Now every part is read again before it is linked, by the
node that wrote it and so has it cached. `bench/grouping --small`, nine runs each in alternating
threes at a load of over 130: 0.44 to 1.05 s before (median 0.53), 0.41 to 0.68 s after (0.52). That
noise would hide a small cost. A joined file's stripes are checked as they are copied, and not read
back: no call of the job's runs between that and the seal, and damage there is like damage after it.

**`status` gave fewer phases than were announced** (seed 6100; 0869e7a). The seal's progress was
taken when the output had been assembled, and a save that was under way was committed after that. Only the
count was wrong.

**Saved tasks started again** (5cd0393, 2ed6c5b). There were three causes.

- Seed 6319, by its record: attempts that had hung on storage failed, and were retried. The lease
  was checked only when a batch left the queue. Now it is checked before each attempt at each task.
- Seed 3017: four mappers were dealt in good time, and began 11 s later. A new process closes its
  copies of the node's files, and on FUSE that waits for the server: on the stalled rig, `posix_spawn`
  returned in 1 ms and the shell began 7.6 s later. Now a mapper's shell says that it is up, and
  waits for a line that the node sends only under its lease.
- In the simulator, a node that woke from a pause made a whole tick of reports that had lain in
  sockets, and renewed its lease with it. Now the lease counts from the claims before the last. Starts
  by a node that had been left out fell from 79 in 10,000 seeds to none in 30,000, and
  the simulator no longer excuses them.

We first guessed that the lease was too long. Cutting it to three quarters of `--suspect-after`, to
allow for the last heartbeat's age, is right, but did nothing to that count. What remains open is in
[the guide](../docs/operating.md#what-is-protected-and-what-is-not).

**About 30 s on a finished job, after a 70 s cut from storage.** This is MooseFS's client. `strace`
showed one `read` of the 43-byte heartbeat file that took 24 s. We guessed that the host's own unfinished
write held it up, and skipped the heartbeat (98af33a, since removed). Then the first `read` of the log
took 28 s instead, and no host can do without that. The check still fails on such a schedule,
but the host now says what it waits for.

Seed 3115 at 462cb6c: a shared file's link stayed in `hosts/` after completion.

Fixed, and tried again:

- `--state .` deleted the user's own `runs/` and `out/`, inputs included.
- `--dry-run` ran the job.
- An input whose size reads 0, such as `/proc/cpuinfo`, gave an empty answer.
- A path that is not UTF-8 gave an error with no cause.
- On the rig, hosts took 30 s or more to exit.

Fixed by 2db2523, not tried again: a stray file in a sealed staging folder was published.

## The second check

The promises were listed afresh, and a second recorder ran `stream` and `call` on four rig hosts
through kills, stops, pauses, cuts and stalls. It judged the output, exit statuses, saved counts,
reruns of saved tasks (`stream` only) and memory. It damaged no files. Load averages were 16 to 240.

| Build | `check.py` | Failed | Second recorder | Failed |
| --- | --- | --- | --- | --- |
| b6625b8 | 239, seeds from 20000 | 2 | 160 | 0 |
| 49ce0cb | 45, seeds from 22000 | 1 | 29 | 0 |

**A wrong answer with exit status 0**, in seeds 20323, 20328 and 22308. In each, a bit of a
part was flipped 30 to 100 ms before the job completed. The guide excepts such damage, but the
checker does not, so it can fail by chance. 22308 is on ext4 and after 2e750ed, which therefore does
not close the gap. By hand at b6625b8, 24 of 26 damaged parts came out right; the other two were
damaged in the last quarter of a second. No seed was run again, and the checker is unchanged.
[The last check of the output](last-check.md) has since mended this on ext4, and later on the rig: see below.

Three changed tests were judged by reading them:

- 5c16836, the simulator's audit: stricter. It drops an excuse and adds none.
- 2ed6c5b, the task queue's wake test: stricter. It forbids a start for one more tick, and still needs one.
- 06e52ee, the stop test: stricter in its bound (20 of 20 tasks, not 17), but **not as strict
  overall**. Its tasks are now slower, so it no longer covers a stop among quick, batched tasks.
  That case should come back, with a bound of its own.

That case is back in 7b69508, with its first bound, beside the slower one. The system was mended
instead: a stop now saves what a cancelled batch had finished.

A further check of that commit found no violation in 135 schedules from seed 30000, nor in 633 jobs
that were stopped 1,279 times in all. It judged the restored test as strict as the first.

## The third check

All on 7992d53, at load averages of 50 to 270. It was cut short by the first finding. Apart from the
first row, the drivers were throwaway ones on top of `check/`, judged by its promises. To *hold* is to
block a process at a chosen file operation, by a preloaded library.

| What | Seeds from | Schedules | Failed |
| --- | --- | --- | --- |
| `check.py` | 40000, 40300 | 228 | 1 |
| Held at the end, up to three times: damage, then a kill, pause, stop, power cut, full disk or second launch. Mostly ext4 | 50000 | 403 | 62 |
| Held at the end on the rig, and one bit flipped | 53000 | 80 | 1 |
| Leases: a node, host or launch paused, or links cut, until others have saved. A start is excused for 0.25 s only | 51000 | 45 | 0 |
| 5 to 9 hosts of 2 to 4 nodes, `gateways` and `auto`, the usual faults | 52000 | 40 | 0 |

One more, 50526, is not counted: the driver crashed while listing a folder.

**A wrong answer with exit status 0, on the rig** (40069, 53103; mended by 0fd6824). The last look
trusted that a write moves a file's date. On MooseFS it does so late: without logstep, another host read the new
bytes while the old date stood for up to 0.65 s after `fsync` and `close`. `strace` shows the leader
getting the old date 0.17 s after such a write. With the leader held just before its seal, and one
saved part damaged from another mount:

| Held after the damage for | 0.1 s | 0.5 s | 2 s | 0.1 s, attribute caches off |
| --- | --- | --- | --- | --- |
| Wrong answers | 5 of 12 | 6 of 12 | 0 of 10 | 8 of 12 |

So the window there was up to about a second, not a millisecond. The guide says that a saved part may
be damaged at any moment. On ext4, no damage to a file before its last look got through.

The 62 failures at the end of a job:

- **A stray file was published, with exit status 0** (9, such as 50321; mended by 0fd6824). The staging
  folder was listed before the report is written, and not at the last look. A `part-99999` that comes
  in between changes the answer. One that comes earlier is refused by name (23), which is fair.
- **A staging folder that was deleted at the seal lost the job** (27, such as 50200; mended by 0fd6824,
  at the price of a second commit: see below). It said that the job "is finished, but its output has been removed", and to start from scratch,
  though there never was an output, and in 50200 every saved part was still there. In 50310 the
  folder went during the join, the job failed, and the same command then finished it.
- 50039: a part was deleted while the last look was held at another part. That is the known window,
  but it opens at each file's own look, so a stall widens it.
- 50515: the damaging write took 4 s and spanned the rename, so it shows nothing.

By hand: 30 refused jobs removed nothing of the user's, though one leaves `secret` in a folder that
was there before. In 16 resumes over 2,406 files, plain or linked, every changed, missing or
retargeted input was refused by name, and the unchanged ones gave the serial run's VCF.

**The checker's fault: seed 22308 at d5db8c9**, "a finished job took 13 s to say so". All three
commands had exited after 0.19 s. The rest was the checker's own search of `/proc`, among 8,000
processes. The rule now ends at the last exit, or at the last sight of any process of the job if that
is later, and a command that never exits fails it. The limit is still 10 s. The old record passes, and
fails if an exit is moved to 10.1 s or removed, or if a process is seen then.

Changed tests since 8c6b4ab, judged by reading. All are as strict as before; the rest only add cases.

- fe41200: a signal that went to a child process of the rig's script is now dropped. It never hit a node.
- 37df93e: it leaves out only threads, whose processes are still listed.
- 2ff2cb5, ae12bf0: the same checks through new interfaces. 60753b6 adds a radix.

Limits: a host's shared file had no attack of its own, only these schedules with several nodes a
host. Inputs were changed on ext4 only. No fault was added to `check/`.

## The fourth check

All on da23e6d, at load averages of 30 to 280, with the third check's drivers and some new ones.

| What | Seeds from | Schedules | Failed |
| --- | --- | --- | --- |
| `check.py` | 60000 | 260 | 1 hang |
| The `schedules` tests, `call` and `stream` | 0 | 200 | 0 |
| The third check's failures at the end of a job, and 50526 | 50000 | 63 | 1 wrong, 3 stopped |
| The same attack afresh: 115 on ext4, 35 on the rig | 61000, 61500, 62000 | 150 | 1 wrong, 3 stopped |
| One bit flipped at the end on the rig; 40069 and 53103; 15 held before the seal | 63000 | 67 | 0 |
| 144 MB or 1,024 parts on the rig, damaged at the end | 66000, 66100, 66200 | 62 | 26 wrong |
| Nodes of one host killed or paused while they write, or sync, their shared file; power cuts too | 64000 | 40 | 0 |
| The output moved or removed, with late hosts waking | 65000, 65100 | 69 | 11 second commits |

A stray file was refused by name 31 times, which is not counted as failing, and was never published.
Not counted at all: 22 schedules in which the driver asked the rig for a fault that only ext4 has, and
one rig that did not come up. To lower the load, six seeds of `check.py` and the tests' second half
were interrupted before their verdicts, and run from the start.

**A hang after a short one-way cut** (60173; mended by 854c8a9). The job said "490 of 490 tasks; shuffling stage 1
on 2 of 11 nodes" for two minutes after the last fault, in its first epoch. A new launch finished it.
To repeat it, run that seed's `call` on four rig hosts of 2, 3, 3 and 3 nodes, with `--radix 2 --memory
32MiB --threads 2 --save-every 500ms --suspect-after 2s`. At "epoch 1", `mute 0 1,2,3` for 1.5 s. That
alone hung 4 of 10 jobs for the 40 s that they were given. With a short cut of one link after it, 12 of 58
hung; with only that cut, none of 39. The sockets held next to nothing. A link had broken after its last frame was sent.
It is older than 0fd6824: at 7992d53 the one-way cut hung 2 of 10.

**The output was committed twice** (mended by abb8149). Its contents were right each time, but its files mostly differed:
two parts in place of three, say. There are two ways, and neither hung.

- With no fault, on the rig (65028, 65105). Every host exits 0, the user moves the output, and runs the
  command again at once. In 16 of 17 plain trials it made the output again and exited 0. In the two seeds it
  went back to no saved tasks, and some hosts failed with "cannot sync .../runs: No such file". After a
  wait of 2 s, all 10 trials were refused as they should be. So we guess that a cached entry for the
  deleted `runs` passes for saved work.
- On ext4 too (9, such as 65010 and 65059). The leader is held just after its rename, the user takes the
  output, and the leader is killed. The others take the seal for withdrawn, and publish again.

**Wrong outputs.** None came from damage that was known to be complete before that file's last check.

- 61039: a part was cut short by its staging name, 9 ms after its check. 50039: a part was deleted by that
  name while the look was held at another, as before. The last listing did not notice a missing part
  (abb8149 says that it now does; not tried again).
- Large outputs, damaged by the staging name, or through a handle opened earlier by the saved name. In 9,
  the write began in the leader's wait of 2 s, but returned 1.0 to 3.3 s after the rename. In 17, the look
  was held at one part, and the damaged one was checked before the write returned.
- With the leader paused in that wait until the write had returned, all 18 came out right. Nor did damage
  before the saved names were deleted ever get through.

*Stopped* means that a staging folder deleted while it was being filled failed the job, with the cause
(50214, 50310, 50524, 61041, 61511). The same command then finished it. So it did in 62042, on the rig,
where an input that had been written just before the launch was said to have changed. Nobody had touched
it since: the server seems to have moved its date late.

**ca2ca4d is as strict as before about commands, and a little less so about stray processes.** In each of
183 records, an exit moved to 10.1 s, a missing exit and a process seen at 10.1 s all fail, and an exit at
9.9 s passes. All 183 pass the old rule too. But a process that outlives its command now counts until it
was last seen, not until it was seen to be gone. That can hide one search of `/proc`: 0.1 s at the median
here, 0.8 s at most. No such process was seen, and one that stays still fails `finishes`.
The fifth check closed this gap.

Limits: at most four hosts. The large outputs were `stream`'s only, and their mappers were not logged.
No fault was added to `check/`: it found the hang as it is, and the second commit needs a launch within a
second or so of the end, which belongs in a regression test.

## The fifth check

On abb8149, and then 2782a0b, at load averages of 90 to 325. It was cut short by its finding.

| What | Seeds from | abb8149 | 2782a0b | Failed |
| --- | --- | --- | --- | --- |
| `check.py`, with 60173 on both | 70000, 70300 | 160 | 103 | 1 wrong |
| `check.py --short-cuts` | 73000 | | 6 | 0 |
| Up to four cuts of 0.5 to 1.5 times `--suspect-after`, from launch to commit: 99 `call`, 88 `stream` | 71000 | 122 | 65 | 0 |
| The fourth check's recipe for the hang | | 64 | 10 | 0 |
| The output moved or removed: the 11 second commits on both, and 37 afresh | 65000, 72000, 72100 | 48 | 11 | 0 |
| The output moved, and the command run again at once | | 20 | 10 | 0 |
| The `schedules` tests: 0..50 on the first, 50..100 on the second | 0 | 100 | 100 | 0 |

The driver failed 72112 for counting no rename: the leader was paused before it could log its one.
To lower the load, and to change builds, some jobs and the tests' second half were interrupted before
their verdicts. Those are not counted, and the half was run from the start.

**A wrong answer with exit status 0, when a host's command alone is killed** (70322, `stream` on the
rig; mended by dc47622). A shared file is a link to `/proc/PID/fd/N`, and it breaks when the command is killed. That command
took 2.7 s to exit, presumably because a thread waited for the file server, and its node worked on
meanwhile. The mapper is a pipeline, whose first command failed for want of the file while its last
exited 0. The empty results were saved: the output is exactly the right one less tasks 2, 3, 28 and 29,
which are those that the node ended after the kill.

To repeat it, run two loopback hosts with `--share f --map 'sleep .2; grep -vf "$LOGSTEP_SHARED/f" | cat'`.
Hold one thread of a host's command at its exit (`PTRACE_SEIZE`, `PTRACE_O_TRACEEXIT`), and kill that
command. In 5 of 5 trials the other host exited 0 with 16 or 17 of 24 lines, and da23e6d is no better.
Without the hold, 38 kills on the rig gave no wrong answer, though mappers missed the file in 2.

**A limit, now in the guide: exit status 0 just after the output was moved.** When the command was run again at once
on the rig, one host of two exited 0 in 28 of 30 trials, and the other refused. Nothing was made again.
We guess that the first had the output's name cached. At dc47622 it still does so, in 4 of 5 trials.

**abb8149's replaced test is as strict, and the old one was wrong.** A sealed folder that has gone looks
just like one that was published and then taken, so to make it again is to risk a second commit. The new
test needs a refusal by name from every host and from a new launch, and no output. It does give up
finishing that job. It does not cover a taken output itself, and the guide does not yet list a deleted
sealed folder under "Not protected".

**ca2ca4d's gap** mattered little, since a process had to end within one search of the 10 s limit. It is
closed: each command passes on a pipe, whose end times its last process. With searches slowed to 2 s, a
process of 10.5 s was timed at 8.8 s before, and 10.5 s now. `--short-cuts` is new too, and no seed draws
differently without it.

Limits: at most four hosts. The 2782a0b seeds are too few for a final check, which must follow the fix.

## The sixth check

All on dc47622, at load averages of about 20 to 300. It found no wrong answer and no hang.

| What | Seeds from | Schedules | Failed |
| --- | --- | --- | --- |
| `check.py`: 185 `stream` and 78 `call`, 144 of them on the rig | 80000, 80100, ... 80600 | 263 | 0 |
| `check.py`, seed 70322, once | | 1 | 0 |
| `check.py --short-cuts` | 81000 | 25 | 0 |
| A command alone killed on the rig, mostly while storage is stalled or cut off | 82000, 82100 | 28 | 0 |
| The fifth check's recipe for its wrong answer | | 10 | 0 |
| That recipe varied: KILL, HUP, TERM or a second Ctrl-C, with one, all or none of the threads held | | 823 | 0 |
| As an ordinary user: the command killed or paused, a node killed, a second launch | | 661 | 0 |

Time ran out on 80034, 80334, 80536, 80639 and 81025, each within 13 s of its start. They are not counted.

**The fix holds.** The last two rows had one to three loopback hosts of one or three nodes. The victim was
mostly the first host, and the mapper, the combiner or the reducer read the shared file. In 358 of those jobs
a command did miss the file, and the answer was still right. As a control, 2782a0b gave 10 wrong answers in the
first 25 of the same schedules, through all three kinds of command.

A second Ctrl-C may end with status 1, and says that unsaved work is lost. One host that was started again
while its dead command still held the port was refused, with that cause.

The promises were listed afresh, and none was new. `check/` has no rule for refusals of changed jobs, nor for
when leases end; earlier checks tried those by hand, and this one did not.

The exit status 0 just after the output was moved, above, remains. The guide now lists a deleted
sealed folder under "Not protected".

Limits: at most four hosts. The last two rows were judged by output, exit status and ending only. No VCF was
made large to test 81940d7's chunks. `$LOGSTEP_SHARED` lies on shared storage, and no outage lasted long enough
to make a lookup there fail: a pipeline that hid such an error might still give a wrong result, as the guide says.

## The seventh check

This one followed the reshaping of the engine, and was the first to cover compressed inputs, BAM and CRAM,
`--reuse` and Python. Its author wrote none of the system, and read its code only to look for weak spots and causes.

    sudo check/check.py --workload Formats    # or Files or Python
    check/cases.py --count 70

### What else is promised now

- No saved task is *dealt* again, and exactly one attempt at each counts. This replaces "no saved task runs again".
- Every output file but `evidence/` has the serial run's bytes. With `--reuse` it has those of a run from scratch.
- A failing stage of a pipeline fails its attempt. An edited script never gives a mix of versions.
- A host on which tasks fail is named and excluded. A task that fails everywhere is named, its neighbours are
  not, and `--keep-going` saves all else. A stalled reducer is replaced, and a new `--reduce` keeps the map's work.
- A resume goes on from the middle of a large file. Damage anywhere in it gives an error and no output.
- A changed input is refused, also when the nodes list the files.
- Each step in Python is saved, gives the answer of plain Python, and notices a changed function.

### Changes to the checker

Two changes had been made along with the engine. The rule about saved tasks now excuses a host that was left
out until it says so, for at most 10 s. That fits the new promise. The `damage` fault follows the new folders, and
does hit runs, manifests and parts. One rule had become too weak: it compared only the VCF's text. It now compares
the bytes of every file.

The rule about a finished state folder failed on every seed, because of the files for `logstep logs` and those
by which hosts share the check of a rerun. It now allows those names, and the guide lists them.

`check.py` has three new workloads, and `cases.py` runs jobs that must fail or name a culprit. One of its cases was
wrong at first. It expected a resume to refuse a change to the first sample, but samples are not saved in order. It
now changes the reads themselves, and needs either a refusal or the new answer.

### The first round

The load average was about 30 to 110. A fault may come too late to hit anything, and is counted all the same.

| What | Build | Runs | Faults | Failed |
| --- | --- | --- | --- | --- |
| `check.py`, all five workloads | b347971 | 521 | 1,447 | 44 |
| `check.py`, 66 of them with `--short-cuts` | two, soon after 4ed359c | 237 | 689 | 1 |
| `cases.py` | those three | 304 | 552 | 1, the wrong case |

Most of the wrong answers needed no fault, and were found by hand. All these had exit status 0.

| Finding | Fixed in |
| --- | --- |
| With `--reuse --cram`, other duplicates were flagged than from scratch: ties were broken by the task's number (29 of the 44) | 4ed359c |
| `--reuse` copied a damaged CRAM file, and kept read groups that the sheet had renamed | 4d115aa |
| `failing_tool \| while read ...` passed for a success | 9972539 |
| Python's workers missed what the script had set in its own modules | 4ed359c |
| An edit of a module that was imported indirectly, or inside a function, went unnoticed | 4ed359c |
| A damaged result of one step went into the next | 4ed359c |
| The script's classes were other classes on each host and after a resume, so that equal values compared unequal | fdf835d |
| Workers drew the same numbers from `np.random`, missed changes to the environment and to objects that do not pickle, and kept stale caches | fdf835d |

The other failures:

- **A full disk was reported as "No such file or directory"** (11 schedules). Fixed in 799e27a.
- **A host that woke after the job had ended left reads in `Open/scratch`** (3). Fixed in 5fa8a01.
- **A host started two saved tasks 3 s after it had heard that it was left out** (`Files`, seed 12229). They seem to have
  been dealt before the cut, and to have waited for storage. The promise allows that, and the guide now says so. The rule is unchanged.
- **Not fixed: a wrong answer from a bit flipped 0.3 s before the job ended,** on MooseFS (`Files`, seed 12013). We
  take it for the window after [the last check](last-check.md), which the guide lists as not protected. To test that, we
  flipped bits in parts at random moments. No answer was wrong in the 167 jobs where the part still had its saved name
  after the write. In 9 the name was gone by then, and 6 of those were wrong.

These held when tried by hand, without faults:

- 58 odd or damaged FASTQ, BAM and CRAM inputs, cut into small slices. Each was refused, or `samtools fastq` gave back exactly its reads
  from the output.
- 71 forms of shell command, each with and without a failing stage. Two differ harmlessly from plain bash: `$_` has
  another value, and an `eval` whose text ends in a backslash loses it.
- The older wrong answers. 1202b75 loses failed stages, misreads compressed input, and passes off the output of an edited
  script as new. It writes 8 of 20 carriers of a repeat as `0/0`, finds 12 of 30 SNPs beside an ALT contig, loses amplicons in silence, and
  accepts tumours, interleaved files and Phred+64. Each is now right, refused or warned of. We could not make it give two VCFs of different bytes.

### The second round

The whole check was repeated after the fixes, with fresh seeds, at load averages of about 30 to 160. It found no wrong
answer, no lost work and no hang. One more fix followed, to reruns of a finished job, and got a shorter batch.

| What | Build | Seeds from | Runs | Faults | Failed |
| --- | --- | --- | --- | --- | --- |
| `check.py`: 94 `Stream` or `Call`, 54 `Files`, 76 `Formats` and 36 `Python`; 134 on the rig | 9559d1e | 31000 | 260 | 714 | 0 |
| `cases.py` | 9559d1e | 40000 | 84 | 182 | 1 |
| `check.py`, all five workloads | 312016f | 51000 | 52 | 124 | 0 |
| `cases.py` | 312016f | 60000 | 10 | 18 | 0 |

In the failure, seed 41216, the sick host was itself paused after two failed attempts, until the job was over. So `status`
named it as lost, and not as excluded. The answer was right. We think that the case asks too much there, but have left it as it is.

The cases tried by hand were repeated on 9559d1e, and the fixes hold. A mapper can still hide a failure in two ways: `cat <(failing_tool)`,
which the guide mentions, and a stage that exits with 141, which looks like SIGPIPE.
The first of those was [mended afterwards](stream-correctness.md#the-traps-blind-spots).

Limits: at most four hosts, all on one machine, and files of tens of megabytes. Of a dealt task the checker sees only the
mapper's start, and only for `stream` and Python. It did not try Slurm or MPI, NFS, the wheel, `--caller bcftools`, slow links or processors,
altered frames on encrypted links, panics in Rust jobs, or `ulimit`. Nobody but its author has reviewed this check's changes to `check/`.

## The eighth check

Its author wrote none of the system, listed the promises from the requirements, the interface and the guides, and read the code only to find causes.

    sudo check/check.py --workload ChangingStream    # or ChangingCall, ChangingPython or Gzip
    sudo check/check.py --workload Long --faults sickness    # or mounts, or short-cuts, which was --short-cuts
    check/cases.py --case edited_inputs              # or upgraded_stream or upgraded_campaign

### What else is promised now

| Promise | How it is tried |
| --- | --- |
| Under `--overwrite` the output is the old one, absent or the new one. Only what still holds is kept, and the old files go | One or two earlier versions of the job finish or are killed, and are edited. The renames are slowed, and faults aim at them |
| `verify` accepts every output | After each schedule |
| CRAMs and gVCFs from gzip files in many slices have the serial run's bytes | Four kinds of gzip file, under all faults |
| The job goes on without several sick hosts | Two or three of 5 to 7 hosts get a slow or lossy link, choked writes or a tenth of their time |
| A host with a wrong mount saves nothing, discards nothing and is excluded | The mount is detached, made afresh, or hidden whole or in part by an empty folder or a copy |
| Two builds are never mixed, and a new joint genotyper keeps the evidence | A copy of the program with one digest changed, on one host or all |
| Python's workers are forks, with the same answers | The Python workload, as before |

### Changes to the checker

Two rules had been loosened along with the engine.

- **Skipping the evidence's lines and `#end` in `checksums.tsv`** fits the interface, but it left those lines unchecked. Now `verify` runs
  on every output. By hand it refused a changed line, a dropped line, a dropped `#end` and a changed byte of evidence.
- **Letting `listings/` remain** is sound: the guide says so, and they are lists of inputs. But the rule failed every `call`, since it
  did not allow that folder's empty marker. It does now, and `out`'s marker and the votes of `--overwrite` too.

Three excuses are new, and nobody else has reviewed them. A host whose mount was spoilt may fail if it names a path on storage. An excluded host
may repeat the task that it was excluded for. And `--overwrite` may be refused if a host was out of touch or most were down. The
last two were added after they had failed schedules, which are counted below as they were first judged.

### The runs

The load average was about 100 to 500. A fault may come too late to hit anything, and is counted all the same.

| Build | Seeds from | Runs | Faults | Failed |
| --- | --- | --- | --- | --- |
| 6922c98, while the new parts of the checker were mended | 110000 | 346 | 846 | 55, all but 4 the checker's or allowed by the guide |
| The same, with 533a449 and 53430dc | 140000 | 345 | 906 | 6 |
| b7aaf23 | 150000 | 235 | 587 | 8 |
| 6cb9253, the check of the final code, on all workloads | 160000 | 386 | 993 | 2 |
| That with the fix of ad82005: `stream` and `cases.py` only | 170000 | 76 | 167 | 0 |
| d60a675, on all workloads but not with sick hosts. 23 were `edited_inputs` | 190000 | 132 | 269 | 1 |

### Findings

**A wrong answer with exit status 0, which needs no fault** (163302; mended by ad82005 and d60a675). In `stream`, a file that follows
one with no final newline is also read by that file's tasks. So the range of its readers began at the same task even when its own tasks had
moved. After an edit of an earlier input, `--overwrite` or a plain resume could keep tasks that now meant other bytes. 40ce9da does it too.
The first fix missed a file that is listed twice. `edited_inputs` was written for this, and 6cb9253 failed 2 of the 6 trials that ended. d60a675 passes both.

Also mended:

- **An old output stayed in the state folder for good** (110601, 130105; 533a449), if a run was killed just after it had published and was then replaced itself.
- **A late host made all refuse `--overwrite`** (122101; 53430dc), if it started after the first vote and before the second.
- **`--overwrite` was refused on all hosts** though two of three agreed (130104, 152600; d84a06d). The host that was cut off used up
  [the try that the vote needs](overwrite.md). Seed 130104 did not fail again even before the fix, so the fault was staged on the rig: all refused in 16 of 16 runs
  before, and in none after. Staging it showed a second bug: a host heard of an epoch's end before its opening, and exited 1 on a complete job, in 6 of 16 runs before and none after.
- **A host that woke after the end left a VCF in the state folder** (150502; b47792a). Its writer made the deleted staging folder again. Where an output
  has been replaced that folder stays, so there a file can still be left until the next rerun.
- **A hidden `.out.logstep-*` was written beside the output** (190505; c93ecc5). A wrong mount over the state folder was taken for another file system than the output's.

Left open by this check, though each job gave the right answer in the end:

- **The job stood still when no write of the leader's host returned** (142110, 160307). [Mended](membership.md#a-proposer-that-cannot-write) by e39cf80.
- **One host's wrong mount could end the launch for all,** while it planned (142601, 150701, 150606), as it joined (152904), or after it had been
  mended (151906). [Mended since](mounts.md): the ninth check saw no wrong mount fail another host.
- **A leader whose state folder was hidden by a copy exited** instead of being excluded (132100). That can [still happen](#open).
- **A host on a link of 1 Mbit/s rejoined and was dropped again five times,** and was never excluded (142004). Silences now count across an
  absence. With a `--suspect-after` of a second or two it can still happen, as the guide says.

The other failures in the second and third rows: two refusals to overwrite with one host of two, which the guide promises (140104, 141709); a trial that repeated a saved task
(152401); and two jobs of `Long` that were making steady progress on too few threads (142608, 151300), so it now runs only on five hosts or more.
142004 failed because an excluded host started a saved task when its storage came back. We take that for an attempt that had been waiting, and the rule is unchanged.

### What was not covered

At most seven hosts, on one machine, with files of tens of megabytes. The other build differs only in a digest, so a mix would show only in
the VCF's header or the mappers' log. Not tried: upgrades of Python jobs or with `--reuse`, other format numbers, a state folder on another file system than the
output, edits of functions in Python, and whether sick hosts cost what is claimed. Only the last row has all of the final code.

## The ninth check

Its author wrote none of the system, listed the promises afresh from the requirements, the interface, the README and the guides, and read the
code only to find causes. As root:

    NFS="nfs nfs-overwrite nfs-Call nfs-Python nfs-Python-overwrite"
    check/batch.py WORK --seed 600000 --count 1100 --jobs 21 --without $NFS Gigabytes    # 8 cores, 40 minutes
    check/batch.py WORK --seed 610000 --count 12 --jobs 1 --kinds Gigabytes
    check/batch.py WORK --seed 620000 --count 20 --jobs 2 --kinds $NFS                   # on 4 other cores

### The promises, and what holds each to account

| Promise | Checked by |
| --- | --- |
| The output is the serial run's or the pipeline's; it is whole or absent, and never changes | `right_answer` and `verifies`, in every schedule |
| Exactly one attempt at each task counts | **New:** `Attempts`, whose mapper gives other keys at each attempt. Saved runs are also damaged after some parts are reduced. With the earlier mappers, a mix of attempts gave the right answer |
| Exit status 0 means that this host sees the output, 75 follows a request, and a failure has a cause | `honest_exits` |
| What is announced as saved is durable, and is not dealt again | `saved_stays_saved`, with power cuts; `saved_tasks_rest` for `stream`; `finished_steps_rest` for Python |
| The job goes on without silent or sick hosts, ends, and leaves no process or stray file | `goes_on_without`, `finishes`, `finished_is_finished`, `tidy` |
| No sound host is excluded | **New:** `blames_justly`. Nothing had checked this on real processes |
| A node stays within `--memory` plus 48 MiB | `within_memory`, by sampling |
| A wrong mount saves nothing and discards nothing; under `--overwrite` the output is old, absent or new | The kinds `mounts*` and `Changing*` |
| Two builds are never mixed, and an upgrade loses no work | The kinds `upgraded_*`. **New:** real builds of 40ce9da and 8d07e4a, in both directions and side by side. The others only alter a digest |
| Changed inputs and scripts, bad tasks and damaged gzip files are refused by name | `cases.py` |
| Python runs under Slurm, and any host may be lost | `python_under_slurm`, on a real Slurm of four hosts |
| gzip files of any size | `Gigabytes`: a pair of about 1.5 GB each, with over 4 GiB of text in each |
| All of that on NFS | Linux's NFS 3 and 4.2 in an emulated guest, each host with its own caches. **New** there: `call`, Python and `--overwrite` |

### Changes to the checker

Four excuses were narrowed, and none was widened.

- A request to stop excused an exit of any later launch, until the faults ended. So did a full disk. Now each excuses only its own launch.
- A cut excused late starts of saved tasks on every host. Now it does so on the smaller side, and on a host that says it was left out.
- A Python script with a wrong mount could fail in any way. Now it must say to check the mount.

Of 599 records, the excuse for a wrong mount covered an exit in 12, that for a refused `--overwrite` in 2, and that for a trial covered a start in 5.

The checker was wrong three times, and the engine's author reviewed each correction. Its self-test forged a rerun on a host that was on trial
(300311). It expected 40ce9da to know a newer state folder for what it is, though that build calls it damaged (311023 and three more). And it
took a flipped bit for damage that left a gzip file's text and checksum as they were (400050, 400447).

### The runs

The load average was about 100 to 400, on 32 cores. Every run has a fresh seed, but for four in the first row. A fault may come too late to hit anything, and is
counted all the same. **No output was wrong, no saved work was lost, and no job stood still.**

| Build | Seeds from | Runs | Faults | Failed | By kind |
| --- | --- | --- | --- | --- | --- |
| 8d07e4a, 4f4da8a and bfaa1ed, while the checker was extended | 300000 | 1,119 | 2,953 | 22 | |
| 61cc43f | 400000 | 1,128 | 3,010 | 17 | [61cc43f.txt](../check/results/61cc43f.txt) |
| 1f78dc3, until the code changed again | 500000 | 156 | 400 | 1 | |
| fc82b86 | 600000 | 1,122 | 3,139 | 13 | [fc82b86.txt](../check/results/fc82b86.txt) |
| 985f2dd. It differs from fc82b86 in how the output's subfolders are made (b0cfe54) | 700000 | 231 | 639 | 3 | [985f2dd.txt](../check/results/985f2dd.txt) |

Batches were interrupted to change builds, and some 50 schedules had no verdict by then. Among them are the first NFS guests, which got half a core
and could not finish in time. The last row has no `Gigabytes`, and only two schedules on NFS.

The failing seeds were run once more on a later build, and are not counted above. A seed does not fix the timing, so a pass shows little. Those
of the mended defects below passed. Of 18 on fc82b86, four failed as before (400394, 400723, 400834, 400887).
Of 12 on 985f2dd, two did (600226, 600905). 620009 was not run again, nor were the other failures of the first row or those of the last.

### Mended

All three were on NFS, which no check had tried. A client remembers for up to a minute that a name was absent.

- **Exit status 0 on a host that could not see the output** (312001, 312003; 5bcb259). Only the host that published it looked again. So
  `logstep ... && cat OUT/...` could fail, and three of the first four Python scripts could not read a step's result on some host.
- **A Python host that lost the race to publish died** with "Directory not empty" (322000; 61cc43f).
- **A Python host that was cut off from storage as a step ended died** when storage came back (420002; by fc82b86).

### Open

In each of these the output was right. Defects that the guide does not list:

- **A sound host can be excluded.** That happened in three of over 2,000 records, in three ways.
  - Beside two hosts with bad links, of five, it was given the rate of the slower one (500052). We guess that only its links to those two were strained, and so measured.
  - On a full shared disk a Python task raised `OSError` 28, which was held against its host (600043). The guide says that a full disk does not count.
  - At a load of over 200 it was outrun in planning by another host (700087). It may really have been short of a core.
- **A Python host exited with 1 on a step that the others had just finished,** under `overwrite=True` and after a pause of its node (400906). It says to run the command again.
- **A Python script on a wrong mount can die of a bare `FileNotFoundError`** as it reads a result (600966). The error does not name the mount.

Limits that the guide lists. The checker's rules are stricter and were left so, which makes about one schedule in a hundred fail:

- A host with a wrong mount exits, naming it, instead of being excluded: if it is outside the job (400046, 600218), is the last member (300692), or meets
  the error in the log (400361, 600388, 600495, 600905). A Python host may run a step alone in a private copy of the state (400245).
- A host that was left out, and could hardly reach storage, begins an old attempt at a saved task within seconds of being healed
  (300508, 300604, 320026, 400289, 400513, 400723, 400834, 600226, 600350).
- If the disk is full at the very end, there is never a `report.json` (400151, 400394, 400490, 400858).
- A power cut between the output's rename and its `fsync` hides an output that has been seen, until the job puts it back (300061, 320011). No command had exited with 0.

Failures that show no defect, as far as we can tell:

- The job was making steady progress when its time ran out, on one or two threads or on a starved machine (300599, 300675, 300686, 311005, 620009, 700077).
- A rerun of a finished job took over 10 s. On NFS it took 11 to 16 s in a starved guest (420000, 620000, 620005, 620010, 720000), and 1 to 6 s
  when the machine was less crowded. Reruns in Python have no such limit, and one there took 64 s. On MooseFS one waited 21 s for storage, and said so (300475). No cause was proved.
- A job of 6 s ended before its sick host, which was also paused, had been judged (320224, 600485).
- Ctrl-C came while Python itself was starting, which then exits with 1 (400887).

### A last batch

The engine's author then ran the same checker, unchanged, on 985f2dd: seeds from 800000, without NFS or `Gigabytes`, beside `make test`. Of 999 schedules
with a verdict, 12 failed ([by kind](../check/results/985f2dd-second.txt)). No output was wrong.

- **New, and open:** under Slurm, a stop signal came between two steps of a Python script. It killed a host's first task, and the second had not exited after 120 s
  (800586). Probably it was waiting for the first to start the engine, which it does for five minutes.
- Of the kinds above, going by their verdicts and faults: a choked host ran one saved task again (800214, 800606, 800816, 800847), a host with a wrong mount exited (800276, 800324), a job on
  one thread was still progressing at the limit (800070, 800833), and a rerun took 21 s (800748).
- Not looked into: `overwrite=True` was refused for want of a second host (800436), and the checker saw `/` change, on a machine where much else ran (800304).

One line of the judge changed after this batch, for [two hosts whose link crawls](sick-hosts.md#links).

### What was not covered

At most seven hosts, all on one machine. NFS ran only in emulation, with tiny inputs and few schedules, and never with wrong mounts or sick
hosts. Slurm ran only Python, on a local disk. Lustre, GPFS, MPI, the wheel, `--caller bcftools` and Rust jobs were not tried, nor a gzip file
of over 4 GiB, nor Python across real builds. For `call`, that saved tasks are not dealt again is seen only in the counts of saved tasks. Whether
sick hosts cost what is claimed is for the benchmarks, and that a sick host is named is checked only where every task fails on it.

## The tenth check

It followed the redesigns of the engine's memory and shuffle, the judge, the CRAM writer, the parser and the aligner, commit by commit.
Its author wrote none of them. The machine was crowded, with load averages of up to 190 on 32 cores.

### What was run

| Kind | Method | First seed | Runs | Failed |
| --- | --- | --- | --- | --- |
| Histories | [`campaigns.py`](campaign-histories.md), which now also has cuts, storage errors, full disks, up to three threads, `--save-every auto`, `--cnv` and `--shards` | 5,100,100 | 150 | 0 |
| Odd reads | `odd_reads.py` makes odd names, lengths, bases, FASTQ and gzip. A cluster's output must equal the plain files' serial one, samtools must give every read back, and a damaged file must be refused | 5,200,100 | 280 | 6 (finds 1 and 6) |
| Large samples | Three samples of 7 Mb at 24x, on nodes of 32 to 256 MiB. In most runs a host is killed, paused or told to leave every 1 to 5 s, until the end. Nodes' private memory is polled | 5,300,100 | 24 | 4 (find 2) |
| Schedules | `batch.py`, without NFS, Slurm or gigabytes | 5,400,000 | 90 | 2 (find 7, and below) |
| Threaded shuffles | `stream` moves about 300 MB. A fault strikes as new connections open, which happened in 17 runs | 5,500,000 | 20 | 0 |

The drivers of the large samples and the shuffles are not kept here. These held by hand: `--shards` up to 1,200, `--padding`, `--ped`, `--input-reference`,
BAM files with whole records hidden in tags, and 0.1.0's half-finished samples. Of 73 edits under a stopped `stream` or Python job, only [`test -nt`](../docs/limits.md) mixed two versions.

### What it found

1. **Lost reads, mended in 061c027a.** samtools could not decode a CRAM container whose reads all had no bases, though the job ended with 0. Trimmers leave such reads. 0.1.0 was right.
2. **`--cram` passes `--memory` plus 48 MiB with many threads.** A node of 64 MiB and 8 threads held 123 MiB, and one of 128 MiB and 32 threads held 253. 0.1.0 held 135 in the first case. At af13eccb the first case still held 116, for [a second cause](bugs/calls/new-call-cram-memory-of-each-thread.md), which has since been mended.
3. **A false refusal, mended in 7e7a0f8d.** A script that imported joblib before logstep could not resume.
4. [A `chmod` of a large file that a mapper reads](bugs/open/new-stream-large-file-in-doubt.md) takes `--trust-dates`. It is open.
5. Some duplicates' supplementary records are not flagged, as in 0.1.0. The guide now says so, and `odd_reads.py` leaves that flag out. The first 30 seeds, in which 8 showed it, are not in the table.
6. Where comments are most of a FASTQ file's text, the CRAM's unmapped reads come in another order than without them. The records are the same, and so are the bytes on any cluster.
   `odd_reads.py` still fails for it, as with seed 5200413.
7. In schedule 5400109, a host that saw a copy of the state's parent folder at the job's very first start exited 1, with "sees another folder", instead of waiting for the others. They finished rightly. It is open.

Schedule 5400034 is put down to the checker. One host's exit sets off its power cut, which came just as it looked for another host's output. The output was right before and after.

### What it left out

Real reads, NFS, Slurm, over ten hosts, and CRAM readers other than samtools 1.16. The histories' genomes have no planted changes of copy number, so they show that `--cnv` is repeatable, and not that it is accurate.
A history's cut drops only the packets of a host's own address, and its full disk is an error from a preloaded library.

### Its repeat at af13eccb

No run gave a wrong answer. 83 of 83 histories held, 100 of 100 odd inputs, 64 of 65 schedules, and 1 of 3 large samples.

- In schedule 5630009, a flipped byte in a saved part had its sample aligned again.
- With large samples, a lone host that was struck every second had not finished in 240 s (5620001), and `--cram` passed its memory, as in find 2 (5620000).

## The eleventh check

It followed `--deliver`, the new inflater, deflaters and aligner, and the engine's earlier writes. Its author wrote none of them.

Three histories in four now deliver, some to another file system, some with a bad sample under `--keep-going`, and some with `--reuse` of the folders.
A watcher looks at the destination every 10 ms, and records each folder as it appears. `odd_reads.py` now also has deflate streams with random codes of up to 15 bits, and feeds the CRAM back as CRAM or BAM.

| Kind | First seed | Before the last fix: runs | Failed | At 268f47e3: runs | Failed |
| --- | --- | --- | --- | --- | --- |
| Histories | 6,100,000 | 232 | 61, most for find 6, and 4 for mistakes of the judge | 109 | 1, below |
| Odd reads | 6,200,000 | 70 | 0 | 60 | 0 |
| Large samples | 6,300,000 | 12 | 0 | | |
| Schedules | 6,510,000 | 72 | 5, all for outdated checks | 57 | 0 |

In an earlier batch of schedules, from 6,500,000, only `cases.py` could start. Four of those failed: three outdated checks, and the sick host below.

### What it found

Every wrong answer and loss was in `--deliver`, and none needed a fault. Most came from deciding that a folder which is there already will do.

| No. | Find | Found | State |
| --- | --- | --- | --- |
| 1 | **A wrong answer, and lost reads.** Once a sample had been delivered, any whole folder of its name passed for that one, even with another person's reads. `--overwrite` could then delete the only CRAM of reads that were gone | By hand | Mended |
| 2 | The group of a setgid destination could not read the folders | By hand | Mended |
| 3 | A new job accepted a folder with an edited CRAM. A damaged reused CRAM held back every sample | By hand | Mended |
| 4 | With one folder for `--reuse` and `--deliver`, a rerun was refused after `--overwrite` had replaced a sample | Histories | Mended |
| 5, 6 | **Lost reads.** A reused sample's manifest left out its CRAM. So `--reuse` was refused, and `--overwrite` could delete the only copy | A history's false refusal, and then by hand | Mended |
| 7 | After a `chown` of a delivered folder, an ordinary user's job could never finish | By hand | Mended |
| 8 | **A wrong answer.** A finished job whose lanes were gone accepted another destination that held other reads | By hand | Mended |
| 9 | As 4, after a corrected sex | Histories | Mended |
| 10 | **A wrong answer.** The same files in other places counted as the same reads. After mates had been paired anew, `--overwrite` left the old gVCF in the folder | Histories | Mended |

The judge at first missed 6, since it leaves `evidence/` out of its comparisons. The watcher now holds the manifest against the folder.
`status` once gave 17 saved tasks of 15, which is mended too.

These are smaller, and open:

- In history 6150050, a job that was killed just after its seal showed as stopped, and yet dropping `--cnv` took `--overwrite`, as in a finished job. Nothing was aligned again.
- With reads of 36 or 50 bases, the new aligner misses 3 to 10 more of 630 variants than 0.1.0, which misses about 110, and has 10 fewer false calls in all. From 75 bases on they are level.
- A host whose mapper kills its nodes may go unnamed in a short job, if it is paused too (`cases.py --case sick_host --seed 6500161`). 091957ff does the same.
- A Python job whose new logstep is on another `$PATH` counts as changed, unless that is a `host_var`.

### What held by hand

| What | Runs |
| --- | --- |
| Power cuts just after a folder appears, on one ext4 image or two | 79 |
| Real reads from gzip, pigz, libdeflate, igzip, bgzip and 7-Zip, whole and in slices | 11 settings |
| Damaged or truncated BAM and CRAM files, each refused by name | 100 |
| `--reuse` for narrower targets, beside indels and the windows' edges, against a run from scratch | 48 |
| The aligner against 0.1.0's, on 166 kb of paralogues and repeats, with reads of 36 to 1,000 bases | 20 |
| 0.1.0's unfinished job with a lane of 3.6 GB, whose slices have changed | 2 |
| Folders taken away, shredded or edited while the job runs, two jobs with one destination, and hosts that lack its mount | 14 |

Three cases of `cases.py` still asked that another build be refused all saved work, which 0.2.0 no longer promises. They now follow [the guide's table](../docs/operating.md#upgrading), and still check that builds are never mixed.
A finished state folder may now hold `warnings`, which is a cache of `status`.

## Pinned sheets and final deliveries, by hand

This followed cc9372c3, 5513edce and 1f2f7db1, on the build of 2b747262. Its author wrote none of them. The cohorts had 2 to 10 genomes of 20 to 60 kb.
An answer was compared with a serial run from scratch, or by its ids and numbers of reads. The changed tests are judged [on their own page](replaced-tests.md#pinned-sheets-and-folders-that-are-written-once).

### What went wrong

All five had status 0, and none needed a fault.

| No. | Find | State |
| --- | --- | --- |
| 1 | **Another person's genotypes.** A sheet that swaps two names by `was` was pinned again, from the output that already had the swap. That swapped them back | Refused since 849f4a31, and tried again. It still happens if the sheet's paths have been changed too, since `was` is then all that there is to go by |
| 2 | **A person left out.** Two sites' sheets each had a `P0001`, with the reads gone. `pin` made one row of them | Refused since 849f4a31, and tried again |
| 3 | **An opened folder.** A pinned sample was renamed, and its new delivered folder did not take the mode of the old one. Former names were sought by rows alone, which a pinned sample lacks | Mended: they are sought by id too. Both new tests fail without that |
| 4 | **Fewer reads.** A sample that was dropped, and put back after a purge, is called from what is left. d638dbd3 refused | [Open](bugs/samples/sample-put-back-after-a-purge.md) |
| 5 | **A stale gVCF.** With d638dbd3's evidence and `--mix-callers`, the output gets a gVCF with `PGT`, and the delivered folder keeps one without | Left, since a folder is written once. The guide and the changelog say so |

These refusals are needless, and remain:

- `pin` takes evidence, and a copy that `--targets` has cut down, for two versions. `call` refuses a `--reuse` of narrower targets even if another folder has every id.
- Evidence that has been cut down twice answers to its first id, but not to the second.

A pinned sample cannot be renamed with `--cram`, since the name is in the file. Its old CRAM has to be named as its reads.

### What held

| What | Cases |
| --- | --- |
| Three hosts are all killed soon after a delivery, the delivered samples' reads are deleted, and the job resumes, with up to two kills. The output and the folders equal the serial run's | 12 |
| An unfinished job whose saved sample's reads are archived wholly or in part, moved to another patient, or given swapped rows, and one that gains a sample | 7 |
| Pinned rows with `--cram`, `--gvcf`, `--cnv`, `--shards`, `--targets` and `--deliver`, and a withdrawal, after which no file of the new output names the person | About 20 calls |
| Outputs, releases and delivered folders of d638dbd3, pinned together and apart | 1 project |
| A moved output, a lane moved to another patient, a new lane after a purge, a dropped row, and a second site whose reads are there | 5 |
| The printed `pin` command, with spaces, quotes, `$` and a backtick in its paths | 1 |
| A pinned sheet and a list for `--without`, as spreadsheets and editors save them. None was misread. An empty list leaves out nobody, and a name in another Unicode form is refused | 92 files |
| `revisions.py` from seed 8,100,000, with 12 steps | 9 seeds, 219 calls |

A second site's sheet with the same names and relative paths, whose reads are gone, is pinned to the first site's evidence if that is the only folder given. It looks just like a project that has moved, and only what `pin` prints shows it.

Not tried: containers and NFS 4 ACLs, other accounts than root beyond the suite's own tests, large cohorts, and pinned rows under faults.

## A test of the changes to the calls

It followed the new filters, contigs' roles and inputs, with simulated reads unlike those of their tests, beside d638dbd3. Its author wrote none of them. It ran `check/` not at all, and tried no real amplicons or exomes.

| Find | d638dbd3 | At c731429c | State |
| --- | --- | --- | --- |
| True SNPs beside a run, in amplicons that one strand covers | 144 of 144 | 2 | Mended: 144 |
| SNPs between two insertions of one chromosome | 25 of 25 | 7 | Mended |
| True losses of copies, with 10% of another person's reads | All | Only two short ones | Mended |
| Steps in copies within a gain | 4 of 4 | 0 | Mended |
| Deletions with an intron's ends, and SNPs between replaced blocks, at uneven depth | 50 of 50 | 40 | [Mended](bugs/calls/call-true-variants-taken-for-foreign.md) |
| The X of a human reference with yeast added | | An autosome | Mended |
| d638dbd3's evidence, made with other ALT contigs than today's | | Reused | Refused |
| Primers that an unknown tool has clipped, in logstep's CRAM or for another reference | | 25 of 65 calls wrong | Mended, and refused |
| A top-up of a CRAM whose sample `samtools reheader` has renamed | | Duplicates were missed | Mended |
| `REF.fa.roles` with quotes or semicolons | | Refused | Mended |

These are smaller, and open:

- At 10x, and at 15x with qualities of 20, 2 and 5 fewer of 288 variants beside runs are found than by d638dbd3. Most are pairs of SNPs that repeat the run's base.
- Mates whose names differ in a BAM file, by `.1` and `.2` or by UMIs of their own after a name that is not Illumina's, are aligned alone, without a warning. The calls were right.
- FASTQ mates are refused if their UMIs differ and are in lower case, follow `/1.`, or are in one name only.
- `MtDNA`, `Mito`, `mitochondrion_genome`, `SUPER_X` and `chrX_MATERNAL` get no role without `REF.fa.roles`. XXX and XXXY have the sex `NA`, and no warning.
- A pure sample with 8% of its genome in gains of up to six copies seemed 27% contaminated. d638dbd3 did the same on one of two seeds.

These held: 41 sets of contigs' names but for those above, 19 forms of reads' names through FASTQ and CRAM, reads over the ends of about 300 contigs with each kind of index, CRAMs without MD5s in five layouts, unused read groups, the gVCF's phase and blocks, and pedigrees as spreadsheets save them with tabs.
A job with most of those features at once gave the bytes of `--serial` in 8 runs on 3 to 5 nodes. Each lost two processes, and four were then killed whole and resumed.
