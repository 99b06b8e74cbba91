# Simulating the production code

    cargo run -p logstep-sim -- seeds 1000      # on all cores
    cargo run -p logstep-sim -- replay 7249     # add --calls for every file call, --log debug for the engine's log
    cargo run -p logstep-sim -- seeds 1000 --faults BadMount,Pause      # only these, and several in each seed

## The problem
The bugs that matter in recovery need two or three things to happen within milliseconds of each other. Tests on real
processes try few schedules, and cannot replay one. [The first simulator](first-simulator.md) could, but it ran a model of the
node, and the worst bugs lay in the real one.

## The design
Each simulated host calls `logstep_engine::run`, as a job's program does. It plans, starts its nodes, saves, joins and renames
with the code that ships. `crates/sim` holds no model of any of that. It supplies fakes of [the five traits](io.md), a job,
faults and checkers.

**One real thread runs everything.** Each simulated thread or task is a stackful coroutine, which gives way whenever it waits for a
file, a lock, a channel or the time. There its process can be paused, or killed without unwinding. The seed picks what runs
next, and when nothing can run the clock jumps.

We did not use tokio's paused clock. It would leave the order of tasks to tokio, and has no way to pause or kill the tasks of
one process among many. Real threads that take turns would do, but would cost a switch in the kernel at every file call.

**Each seed has a process of its own.** A killed simulated process leaks what it held, and the libraries keep global state, so
a seed that ran after others would not find what its replay finds. The simulator defines its own `getrandom`, which puts
the order of a `HashMap` and the first branch of a `select!` under the seed too. Every event goes into a fingerprint, and
`seeds N --twice` compares the fingerprints of two runs.

**A seed draws** a job of up to 60 tasks and three stages, which may have a combiner, large pairs, a giant key, a shared file,
sources that the nodes list, and a joined or named output. It draws a cluster of up to six hosts of up to three nodes, with so
little memory that small jobs spill. And it draws up to 24 faults.

| Where | What goes wrong |
| --- | --- |
| Processes | A node, a command or a host is killed, paused or stopped. A machine or the whole site loses power. A second launch starts. |
| Network | Partitions, one-way cuts, one cut link, slow and lossy links. |
| Storage | Each machine caches absent names, present names, listings and dates. Unsynced bytes and names are lost. The disk fills. A write is late or never returns, or none of one machine's do. A call fails but takes effect. The server stalls, or is slow or gone for one machine. While it plans, joins or works, a machine sees an empty folder or a copy in the place of the state folder or of one in it, or finds no file there or among the inputs. |
| Work | A map or reduce call fails, panics, crashes its node or hangs. A task is bad everywhere. A host fails every task, or is ten times slower. |
| The user | Damages or deletes a saved file, leaves a stray one, or takes the output as soon as it appears. |

Most faults are aimed: each waits for some event, such as a record's link or the last rename, and strikes the process behind
it before that hears how its call went. Many seeds have only a few kinds of fault, so that rare combinations recur.
In some, two hosts are sick at once until the job ends.

## The checkers
They see what a user could: the file server, what the commands print, their exit statuses, and the calls into the job.

- The output equals a reference run's. Each value names the attempt that made it, and just one whole attempt at each task counts.
- The output appears once, by one rename, and never changes. Status 0 means that it is there, even after a power cut,
  and that the machine which exited sees it.
- What was announced as saved stays saved. No saved task is dealt to a node that started later, or counts from a later attempt.
- A command fails or stops only if a fault explains it. A pair that is too large is refused in so many words.
- The job ends. It has hung after 300 s with no fault and no new phase, or if the engine reports a stall that no fault explains.
- No process outlives the commands, a finished job runs no task again, and `status` agrees with what was announced.
- No event loop calls storage.
- Under a loss a second, a job ends within three times the time of the same seed's calm run, and storage receives at most twice as many bytes (`cost.rs`).

That last check is of three kinds of seed, which are small copies of the stalls that real runs had shown (`fault/storm.rs`). Their first seeds all stalled at d638dbd3's design.

| Seeds from | The job | Each second | At three times the calm run's time |
| --- | --- | --- | --- |
| 410,000,000,000 | 128 samples on 32 hosts | Any host is killed | With 240 samples, storage had received 4.5 times as much |
| 420,000,000,000 | One call of 20 s, on 12 hosts | A host is killed that neither leads nor makes that call | 69 epochs, and the call had never ended |
| 430,000,000,000 | 128 samples on 32 hosts | Any host's machine falls silent | With 240 samples, the map was not yet saved |

Comparing with a calm run of the same seed needs no constant that is fitted to the simulator's speeds. The small clusters of the other streams are not held to it: their hosts hardly outlive a sample.

**An excuse covers only the machines, the files and the time that its fault touched** (`excuses.rs`, `saved_work.rs`). At
40ce9da they were flags for the whole run: any damage switched the fourth promise off, in 17% of the seeds, and any pause
excused every stall, in 48%. Now every seed is held to both. The batch prints the share of seeds that *needed* each
excuse. These are of seeds 0 to 99,999 at b0cfe54.

| Excused | Only if | Seeds |
| --- | --- | --- |
| A command fails | Its cause names a fault that ended at most a minute ago, not counting a pause of that very command. A fault of one machine must be on that machine, or on the one that the cause names. A command that slept may repeat such a cause. | 18.42% |
| | Or it names a task, and that very task went wrong four times by chance. | none |
| A file is given up | That file was damaged. | 7.90% |
| | Or it is a spill that a crash cut short. | 0.11% |
| A host is excluded | A fault struck it at most a minute ago. A partition strikes every host, and one cut link both its ends. | 5.41% |
| | Or one of its nodes was killed, the reason says so, and reducers were run again and saved at most a minute ago. | none |
| Saved tasks run again | A record gave them up, and the manifests list them under a damaged file. The rest are still checked. | 4.71% |
| A command stops | One was told to, in that launch. | 4.18% |
| Parts are given up | Their sealed folder was withdrawn, and something in it or some part was damaged. | 3.64% |
| Work stalls | Its host was held up during the silence. A shuffle may wait for any host. A hung call excuses one stall. Storage errors and a taken output excuse only a commit. A stall of the file server excuses nothing. | 3.26% |
| A host runs saved tasks | It was excluded at the time. Those are its trials. | 0.20% |
| The user has to kill a node | It is the epoch's only node, its only thread hangs, and there is no `--task-timeout`. | 0.04% |
| A machine's cache hides the output after status 0 | That machine was paused or cut off from storage, or storage stalled or failed, in the last five seconds. | none |

Three are still looser than the heading says. A bad task excuses a failure that names any task. A stall that the reason for an
exclusion quotes is accepted once any stall of that run has been excused. And the second excuse for an exclusion asks for one
kill, where the engine needs two crashes.

**Against 40ce9da.** We compared the two checkers rule by rule, and now find nothing allowed that 40ce9da refused. That was not always so.

- For a while there were excuses for a reducer that went wrong four times, and for a hung thread in more clusters than one of a single node.
  160920a took both away.
- Until 99eb1e3, cutting one machine off excused the exclusion of any, and the stall that an exclusion quoted was not judged at all.
  The first had hidden a fault of the judge, in seed 54736.

**Two rules were added after a seed had failed,** because the engine was right. Each is looser than the checker was the day before. Neither is
in 40ce9da as a rule, but its flags allowed both cases without any limit.

- A command's own pause does not count towards its minute (seed 76895). It cannot exit while it is paused.
- A kill counts against a host until its reducers are redone (seed 61838, at 4b8d2a6). The engine judges only once the work has
  succeeded elsewhere, and there a hung task put that off for 65 s. No seed needs this at b0cfe54.

Two more entries belong to things that 40ce9da did not have. A machine whose writes all hang gets the excuses of one that is cut off from storage. And
the last row of the table is the exception to a new check.

The faults hold back in four ways. A run has at most one hung call or one machine whose writes all hang, since after a second stall the engine takes the work
for long and waits ten times longer. No file is damaged once the output's last check has begun, which the guide lists as not
protected. A stray file is never hidden by a cached listing, which would come to the same. And a node whose command has exited is
killed and not paused, as the real guard would have done by then (seed 53316).

## 100,000 seeds
**At b0cfe54 `make simulate` passes:** seeds 0 to 99,999, with 377,796 faults and 223,972 epochs; 10,000 seeds of membership; the fuzzer; and the
[model checker](model-checking.md).

**Two of seeds 100,000 to 149,999 fail there.** In both we think that the engine is right and the checker wrong. The checker is left as it is.

| Seed | What happens |
| --- | --- |
| 112933 | A part of a withdrawn folder is used again, and then damaged. The checker had forgotten it at the first withdrawal, and so finds no cause for the second. |
| 116800 | Two reducers crash on one host. A hung task delays their wave, so the host is excluded 62 s later, and its excuse has lapsed. |

Any change to the engine changes what the seeds do. All passed at db5e126, and four changes to the code later seed 23920 failed for a bug that had been there
all along. So a pass says that failures are rarer than about one in 100,000, and not that there are none.

### The latest runs
New faults (choked and late writes, two sick hosts at once, wrong mounts while a host plans or joins) found the first five bugs below.
With those mended, 12 of 100,000 seeds failed at 9261939, under the excuses of 99eb1e3. None of the 12 gave a wrong answer or hung. Two were the simulator's own mistakes,
53316 and 61838 above.

| Seed | Bug | Effect | Fix |
| --- | --- | --- | --- |
| | One thread deleted a whole subfolder of an abandoned output | The commit stalled | 4b91f43 |
| | A spill that hung in a shuffle was held against no host | Hang | f92dec2 |
| | A host that could read, but none of whose writes returned, kept the job | Hang | 7023e4a |
| | I/O errors that had passed on one host still counted against another | A sound host was excluded | 534100b |
| | One host missed a shared file for a moment, or could not plan while storage stalled | The launch ended for all | efd1dba |
| 39841 | One task's crash and another's errors added up, though that one had gone bad everywhere | A sound host was excluded | 13e8ff4 |
| 54736 | A silent host was called slow to load files that it had | The same | 13e8ff4 |
| 70957 | A new leader did not know of an outage, and gave a task up without trying it | The job failed | 13e8ff4 |
| 34839 | A reducer was given up with the cause of its first crash only | The bad task beside it was not named | 13e8ff4 |
| 27298, 33927 | A host woke in an old epoch of its own, and its files had been swept away | Status 1 from a complete job | 67764be |
| 74265 | The planning host made a folder in a copy of the state folder | The job failed | 67764be |
| 59775, 93511 | All hosts repeated one host's error with a shared file, and did not name it | A misleading cause | 67764be |
| 87415 | A wrong mount over `log` was blamed on a spill's path | The same | 67764be |
| 23920 | A leader woke after the clean-up, made `out` again, and missed its marker | Status 1 from a complete job | b0cfe54 |

A test on real processes found one that the seeds had not. After a reducer's crash, a smaller wave ended before the bad key, and passed for the same
work succeeding elsewhere, so sound hosts were excluded (dc38ebb). By the code, a reducer's *error* can still mislead the judge in that way, since it
is reported without its keys. We have not seen that happen.

### Earlier runs
At 0f54ee5, 20 of those seeds failed again, 13597 first. Since b0b6d8e a blind host sees the files that it made itself. If it
had made the folder's marker and was alone, nothing told it that it was blind, and it gave up sound packs. Since 2cfcfc0 a
file is not missing while its folder lists it, and all 100,000 pass again.

With the excuses narrowed and the new judge of hosts, 13 of 20,000 seeds had failed. Each fix changes what the seeds do, and so
brings rarer cases to light: the next batches had 19 failures in 40,000 seeds, 28 and 14 in 60,000, and 7 and 4 in 100,000.
None gave a wrong answer. Two lost sound work, both through a wrong mount. They are the first two in this table.

| Bug | Effect | Fix |
| --- | --- | --- |
| A node that could not find its epoch's record settled later, on a copy of the state folder that had it | **A phase was announced that nobody else could read** | b38e5a0 |
| A part was linked into a copy of the staging folder, and the leader deleted its saved name | **A seal was withdrawn, and sound work done again** | a295244 |
| A record was read from a copy of the log | The user was told to remove the state folder | a295244 |
| The output was taken, or `out` or `log` was wrongly mounted, while a host checked or published | A wrong cause was shown, or a commit stalled | a295244, e4618c1, d491145 |
| Other hosts repeated "on this host" | The wrong host's mounts were blamed | bf380d5 |
| A failed first launch removed the state folder under a host that was cut off | That host blamed its mounts | d067096, e4618c1 |
| Attempts failed for two causes, or a reducer crashed beside a bad task | Only the wrong cause was shown | a295244, f4540d9, c04a7f0 |
| A node that woke late failed for want of its epoch's files, and its host was then alone | The job failed | f4540d9 |
| An I/O error was taken for the absence of a withdrawn folder | The job failed | d491145 |
| A host resigned for want of the shared files, was left alone, and never loaded them again | Hang | b9d741e |
| A task that had to run alone kept all threads idle, waiting for a hung one | Hang | f4540d9 |
| A retry waited behind a hung trial | Hang | c04a7f0 |
| A retry always went to the hung node of a host | Hang | 27fb786 |
| A node on trial could not read the plan, and the trial never ended | Hang | ea65ab3 |
| A node on trial became a member of a later launch, with the earlier one's plan | The job failed | ea65ab3 |
| Slow map tasks made the leader wait five minutes for a stuck shuffle | A long stall | c04a7f0 |
| The file server stalled during a commit, or while hosts loaded or planned | A sound host was excluded | 8a896a7, b9d741e |
| Tasks failed on a full disk, in a burst of I/O errors, or because one had gone bad after succeeding elsewhere | The same | c9ccc83 |
| A planner was retrying the log, or lost the reply to a rename | The same | e4618c1, c788240 |
| Reports were late over the slow link of the only two hosts | The sound one was excluded | 27fb786 |
| A disk was full, had room for the witness, and was full again | A sound host was excluded | 6a57ced |

The checkers had five mistakes of their own. They lost track of a damaged part that had another
name, believed an old epoch that a waking host announced, judged a stall a second time when an exclusion quoted it, missed a
trial that began as its command was killed, and knew unlucky tasks by the wrong numbers when the nodes had listed them.

**Wrong guesses.** That a slow planner could tell from its own probe that storage had held everyone up: the stall may be shorter
than its patience, so now the host that overtakes it looks at its own. That waiting a second before a trial would get past a
burst of I/O errors: a burst can last half a minute. That a crawling link would show in the shuffle's measurements, and could
then excuse late reports: so little had passed that nothing was measured.

At 48db886, five of seeds 200,000 to 299,999 failed. Two were mended at once. The other three, and one case from another batch, were mended later.

| Seed | What happened | Fix |
| --- | --- | --- |
| 201017 | A host started with an empty mount over `log`, and later took the last launch's stop for this one's | 8e020c1 |
| 229082 | A host was excluded for a reducer that had failed there before it left and rejoined | 8118a63 |
| 276025 | The leader's link was slow, among three hosts, and another host was excluded for its late reports | 8e020c1 |
| | Under heavy churn, one long task was on five hosts as each was lost, and was called the cause | 8118a63 |

`seeds 2000 --twice` at 90b27d2: every seed had the same fingerprint both times.

## Bugs found earlier
All were in production code that the first simulator did not run, or that was new. None gave a wrong answer, but one broke the promise of status 0.

| Bug | Effect | Fix |
| --- | --- | --- |
| A write that never returned on one of the host's own threads: the secret, the plan, an epoch record, the report | Hang | 14b4e3a |
| A halt lost to the leader's own seal | Hang | 14b4e3a |
| A host was excluded while the only other member was dead, so nobody proposed an epoch | Hang | 14b4e3a |
| A hung task was never overdue, if no other had been timed in its epoch | Hang | 14b4e3a |
| A retry waited behind a hung task | Hang | 95f5439 |
| A job that was stopping no longer noticed a stalled save | Hang | 498d945 |
| The secret's name was not durable | The state folder was refused after a power cut | 14b4e3a |
| A stale look at the log | A new launch stopped at once, or was refused | 14b4e3a |
| A passing I/O error was kept as the verdict on a rerun | The rerun was refused after the cause had gone | 14b4e3a |
| A leading node whose host had been killed halted the job | One death failed the job | 1c53535 |
| A retry always went to the host where it had failed least, though that one gave it back | Hang | 029d632 |
| With the output taken and the leader gone, each host in turn waited 65 s for it | Over a minute for each host to exit | 93c7281, 7f325c3 |
| A batch that was cancelled for a stop ended after a new leader had been told that it was running | Hang, one task short | 3635fcf |
| A bad task had to fail on a second host, whose only thread was hung | Hang | 3635fcf |
| A hung reducer kept its node's turn for large pairs | Hang | 3635fcf |
| A hung reducer outlived epoch after epoch, and each one's traffic passed for its progress | Hang | 3635fcf |
| A host was excluded in favour of one that had lost its storage | Hang | 3635fcf |
| A cached absence of the secret, or of the log | A sound launch was refused | 3635fcf |
| A spill whose write never returned held the lock that other spills wait for | Hang | 70a2b75 |
| A launch just after a stop found the log's folder cached as absent, and later took the old ending for its own | It stopped at once | 90b27d2 |
| A host probed a full disk, and its witnesses an emptied one | A sound host was excluded | 90b27d2 |
| A failed write was compared with what witnesses had seen earlier | A sound host was excluded | 0abeee4 |
| A bad task's error was the one that a sick host had given | The wrong cause was shown | e7d8f49 |
| A map task's crash was held against the host of a reducer beside it | A sound host was excluded | bcf3764 |
| An I/O error made a host take the work for deleted, so it did not sync the output's name | **Status 0, and no output after a power cut** (seed 60797) | a47d285 |
| A slow node left the last tasks to a faster one, whose only thread was hung | Hang | f76a1e2 |

The six of 3635fcf came from the first long run, which we stopped at about seed 77,000 with 55 failures. Of those, 17 were the
simulator's own: the excuses above for stalls and for chance, and a fake that left the paused nodes of a killed command alive,
where the real guard kills them. All 55 seeds passed once both were mended.

Our wrong guess: the checker first called any job hung 900 s after its last fault. Some jobs with a giant key and a slow link
were still saving phases then, while a real hang was often hidden by the engine's own recovery from stalls. Now the deadline
counts from the last phase too, and a stall needs a cause.

## Old bugs, put back
`scripts/old-bugs.py` plants each bug of `crates/sim/old-bugs.toml` in a copy of the production code, and prints the lowest seed
that shows its symptom and passes without it. Any change to the engine changes what a seed does, so the seeds that rare bugs kept in that file went stale.
Eleven of those now name a test that must fail instead, and `spill-unwatched` narrows the seeds with `--faults`.
That has a cost. A test guards against its own bug, but nothing shows any longer that the simulator's checks can see those eleven, or their relatives. Nor does the script
run such a test without the bug: `make test` does. Two of them take any panic for their symptom, and that of `output-cached-as-absent` only counts the opens of a folder.
The seeds below were found between bfaa1ed and b0cfe54.

| Name | The bug | Seed | What the checker says |
| --- | --- | --- | --- |
| | **From [the independent checks](independent-check.md)** | | |
| `unchecked-part` | A part that was damaged while its reducer ran is published | 3365 | Wrong answer |
| `no-last-check` | So is one that was damaged just before the commit | 13 | Wrong answer |
| `late-dates` | The last check trusts a date that the server moves late | 109 | Wrong answer |
| `stray-file` | A stray file in the staging folder is published | 28 | Wrong answer |
| `shared-file-gone` | A node reports tasks that missed the shared file of its killed host | 211 | Wrong answer |
| `last-frame-lost` | A link breaks after its last frame was sent | 67485 | Hang |
| `second-commit` | A sealed folder that has gone is made again. Both kinds of second commit had this cause | 24 | Committed twice |
| `saved-tasks-dealt` | Saved tasks are dealt again. It stands for the bugs of leases, which have gone | 2 | Saved tasks were dealt |
| `halt-behind-own-record` | A halt loses to the leader's own commit | 2592 | Hang |
| `phases-undercounted` | The seal does not count the last save | 959 | The status is wrong |
| | **Pairs** | | |
| `dropped-block` | A block of the shuffle is lost | 2 | Wrong answer |
| `sent-twice` | Pairs are sent twice | 2 | Wrong answer |
| `accepted-twice` | Two attempts at one task are accepted | 15 | The engine's own audit fails the job |
| | **Saved work** | | |
| `any-mount` | A host saves into a private folder | 42 | A sound file was given up |
| `blind-hosts-word` | A host that finds no file gets a checkpoint discarded | 164 | The same |
| `live-spills-swept` | Files that are in use are swept away | 37 | The same |
| `too-much-discarded` | One damaged pack costs every phase | 13 | More was lost than the file held |
| `other-groups-discarded` | Or one part costs every group | 24 | The same |
| `void-save` | A save that was under way when damage was found is committed | 1714 | A file was saved after it had been given up |
| `stale-name` | A host whose cache hides the output says that it has been removed | 24 | The user is told to throw work away |
| | **Steps of the commit protocol, left out** | | |
| `pairs-not-synced` | A phase is saved before its pairs are durable | 5 | A sound file was given up |
| `names-not-synced` | Or before the names of its files are | 5 | The same |
| `record-not-synced` | It is announced before its record is | 5 | One phase was announced twice, differently |
| `no-fence` | A record replaces one that has its number | 103 | Saved tasks were dealt |
| `rename-not-synced` | The command exits before the output's name is durable | 1 | The output has changed |
| | **From the latest runs** | | |
| `output-cached-as-absent` | A host exits while its cache hides the output | 98 | That machine does not see it |
| `no-write-probe` | See above, for this and the rest | 893 | Hang |
| `abandoned-output-in-turn` | | 1462 | A stall with no cause |
| `spill-unwatched` | | 36480 | Hang |
| `missed-file-ends-launch` | | 8157 | One wrong mount ended another host's command |
| `stale-last-member`, `staging-made-again` | | 27298, 23920 | A failure that no fault explains |
| `folder-made-in-a-copy`, `unnamed-reader`, `wrong-path-blamed` | | 74265, 59775, 87415 | The same |

`void-save`, `phases-undercounted` and `unchecked-part` used to be missed. They are caught since writes can be late, outputs can have many files, and each save is held
against what was given up. We did not try which change catches which.

**Missed.** We also planted the bugs that 534100b and the second half of efd1dba mend, and 80,000 seeds showed neither. Each has a unit test that fails
without its fix, so they are not in the file.

These cannot be caught:

- Damage to a part after its last check has begun, and a sealed folder that the user deletes. The guide lists both as not protected.
- `--state .`, a `--dry-run` that ran the job, and an input whose size reads 0. The simulated user gives no such command, and
  the last lay in `stream`.
- The 30 s that MooseFS's client takes after a long cut. That is not our code.

## Limits
- Six hosts and 18 nodes a launch. `crates/membership-sim` runs membership alone on thousands of hosts, and the example `large_leader`
  runs one real leader over modelled branches. Nothing simulates thousands of whole nodes any more.
- The launcher, `stream` and `genomics` are not simulated.
- Threads give way only where they wait, so a race between two atomic operations is not tried.
- Clients do not cache the contents of files, and unsynced names are lost only when the whole site loses power.
- Nodes get less memory than the command allows, and their resident size is not measured.
- The fakes are our own idea of NFS, MooseFS and TCP. [Tests on real processes](fault-tests.md) remain the check on that.

## Fuzzing
`crates/sim/tests/fuzz` mutates sound bytes, with no coverage guidance, so that it runs on stable Rust in `make test`:
about 200,000 cases, or N times as many with `LOGSTEP_FUZZ=N`. It covers frames, blocks, indexes, sketches, locations of
large pairs, record files, records, reports and orders. Mutations get past the checksums, and what is decoded is then used:
merged, applied to a ledger, or played to a coordinator or a task queue in the middle of a recorded job. Ten million cases pass.
They last found an overflow in the judge, from a garbled set of ranks (2039fb0).
