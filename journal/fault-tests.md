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

**Not covered here.** A power cut of the file server. No test depends on speed: [recovery](recovery.md) has the times.
