# Testing on real processes

**The problem.** The promises are about what a user sees while machines fail. A test that sleeps for a second and then
kills something checks a different moment on every machine, and on a busy one it checks nothing.

**Two kinds of test,** both in `crates/cli/tests/processes`, with the Unix pipeline or the serial run as the judge.

- *Held jobs.* The mapper and the reducer are shell scripts that note each attempt and wait until the test lets them go on. So a
  fault strikes at a known point, and "no saved task runs again" is an exact count. The job must finish with the fault
  still in place. Only then is it healed, and every host must exit with 0.
- *Random schedules.* Ten overlapping faults from a seed, on four hosts of `rig/rig.sh`, while an observer polls the
  status and the output. The count of saved tasks may never fall, and an output that has appeared must be right and must stay.

At f64b0d7, seeds 6 to 37 passed for both `stream` and `call`: 64 schedules, 373 epochs in all, on a machine whose load
was between 90 and 440. To repeat: `LOGSTEP_SEEDS=6..38 cargo test -p logstep --test processes schedules`.

At 093a3bd, seeds 0 to 99 passed for both at the first try: 200 schedules, at a load of up to 780.

**What was found.** The held jobs found that the serial run left a failed command's children running. The first 44
schedules found two faults, neither a wrong answer:

- A host that is killed while storage stalls stays in its file call, and keeps its port. The restarted command gave up
  after two seconds with "port in use". It now waits for as long as a killed process of the same program is left.
- A host that went from one launch to another deleted its old folder of shared files while it made the new one under
  the same name. Each launch now has its own.

Reading the code found another, which could have lost data. When a node died, its host killed every orphaned process,
and among them the background children of other nodes' mappers. Those nodes would have taken that for the end of the
output. Now only the dead node's are killed.

**Our mistakes.**

- We first sampled `/proc` for peak memory. On a loaded machine a whole job passed between two looks, and tests passed
  with a peak of 0 MiB. They now take the kernel's high-water mark from `time`, which also counts mapped files.
- The first socket count took the pipes between a command and its own children for links.
- The first held mapper found its place in line by counting the lines in a file that others were still appending to.

**A second look at those changes,** by someone who wrote neither them nor the engine. A test that is changed after it
fails must be as strict as before.

- *Memory (bf6ee29): stricter.* The limit and the jobs are the same. Nothing is subtracted any more, every process
  that was waited for counts, and the figure must be at least 0.9 of the nodes' own, so it cannot miss them.
- *Sockets (bf6ee29): it was looser, and is mended in faf517e.* It took one socket for each node off the command's
  count without looking at them. Had the pipes stopped being sockets, a link to every node would have passed. Now only
  sockets that the kernel lists as Unix sockets are excused. A node's count was never touched.
- *The held mapper's place, and the background child's blank line: sound.* The first versions were never committed, so
  only today's could be judged. The place is now the number of the mapper's own line, which later lines cannot change.
  The background child passes its input on untouched, and the output is compared byte for byte. We killed such
  children by hand, as the host once did: the job exited with 0 and 11,000 of 16,000 lines, which that comparison sees.
- bf6ee29 also dropped a check that no node died from a stranger's bytes. The test still ends by checking that the
  epoch is unchanged, which a death would fail.

**A second look at every change since 1202b75,** again by someone who wrote none of it. It compared the names of all tests, the
text of the process tests and of `check/`, the numbers and assertions in the engine's unit tests, and the simulator's old and new
rules. No commit changes a process test's limits, timing or seed to get past a failure. When a test of slow storage failed under load,
the engine was mended (0596988). The first versions of new tests were never committed, so only what landed could be judged.

*As strict.*

- The tests of membership and their checker, which moved to `crates/membership-sim` with the same seeds.
- The tests that were renamed with their code: the ledger's, the aggregator's, the splitters' and the fuzzers.
- `work_lost_to_damage_does_not_come_back_under_another_numbering`. It used to demand that a changed input be refused. Now the ledger
  must hold none of the lost work, so there is nothing to refuse, and a second test says so.
- `call`'s answer is stricter: the checksums of the VCF, its index and `qc.tsv` are compared too.
- The simulator kills the paused nodes of a killed command, since a seed failed without that (bbd0fd7). So does the real
  `OrphanKiller`, and nodes that can run must still end by themselves.
- A simulated job has hung after 300 s without a fault or a phase, and may last an hour. The first simulator allowed 1,200 s and three hours.
- The test of short writes in `net` now shrinks both of a socket's buffers, which is harder.

*Weaker, as a new requirement demands.*

- [Leases](leases.md) are gone, and their unit tests with them. A node that is out of touch may now start what it was dealt. In
  `faults.rs` and `strays.rs` its attempts now emit pairs, which must not count, and the number of attempts is no longer limited.
  `check/promises.py` excuses such a start until the host
  says that it was left out, for at most 10 s after the fault.
- A folder is now a valid input, and a finished state folder may keep logs and the verdicts of reruns.
- A sample with one read of a rare reference allele may be `0/1`, which a unit test used to forbid. [The caller's page](caller.md) has the figures.
- The simulator excuses a stalled commit after storage errors, since seed 9 failed. That rule was itself new, the log is meant to
  retry for that long, and a job that never ends is still caught.

*Weaker without good cause, and mended.*

- In the simulator, one damaged file switched off every rule about saved work for the whole run. The first simulator let only the
  damaged files be given up. Now the rules hold up to the damage, and the finished log may give up no sound file.
  Our first versions of that rule were wrong three times: they overlooked a part's second name, that a withdrawn seal takes
  every part with it, and that a crash of the file server damages spills (seed 12240 at 2f17390).
- Once the output had been taken, any stall was excused. Now only a stalled commit is.
- `strays.rs` no longer required the job to finish while the strays' host was still paused. It now tries both orders.
- `variants_on_a_border_are_called_exactly_once` took `./.` from bcftools for `0/0` anywhere. It now names the two genotypes.
- The aligner's test of foreign reads let 100 in 1,000 reach minibwa, from 4cb748c on. The limit is 10 again.
- Four bugs that the first simulator planted had no successor in `scripts/old-bugs.py`: a dropped block, a task accepted twice, pairs
  sent twice, and a sweep of live spills. They are back, and seeds 2, 2, 2 and 37 catch them at 4f4da8a.
- `make test` had stopped planting bugs. It now plants the first simulator's eight, and two more, in one build (`scripts/old-bugs.py --together`).
- Two tests that a node's peers, messages and control state grow no faster than log n went with the first simulator. They are back, on the production
  router (`eight_times_the_nodes_need_at_most_three_times_the_peers_and_messages`) and control tree (`crates/sim/tests/log_n.rs`).
- The first simulator checked each record: that all its files were durable, and that none was deleted while the log named it. So does `sim/durability` now.

*Weaker without good cause, and not mended.* The simulator counts the saved tasks that are dealt again, where the old one knew which they were.

*Not tried by the simulator.* It holds back [three kinds of fault](simulator.md), and gives jobs with a giant key more memory. So
no seed tries a second stall, or a giant key on the smallest nodes. `memory.rs` tries the latter on real processes.

*Changed afterwards.* `sealing.rs` holds the leader up with a pipe in the log, and took any reader of that pipe for the leader. The
report of a running job is a second reader, and once came first, before there was a seal to damage. The test now also waits until a node
has the pipe open. `listing.rs` demanded that the last launch run the one mended task, which a refused launch may already have saved.
It now demands that the last launch run exactly what is unsaved. Both changes were checked independently.

That check also found two rules that are still too weak. After damage, the simulator no longer looks for repeated work, and any withdrawn
seal excuses the loss of every part. And `many_files` in `check/cases.py` never requires a refusal, so it would miss saved work that is
silently done again.

**Not covered here.** A power cut of the file server. No test depends on speed: [recovery](recovery.md) has the times.

`slow_hosts.rs` demanded that a host with choked writes be excluded, with a save every 100 ms. On a loaded machine the first save once had
only that host's tasks, so its write had nothing to be compared with. By the second save, interrupting the wave that the test was holding would
have cost more than waiting. That test now saves after 2 s. An independent review agreed that it had been wrong, and asked that the 100 ms case be
kept with what is promised for it: the job finishes, with the right answer. It is.
