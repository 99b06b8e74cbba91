# Bad tasks, failing hosts and stalls

Code: `coordinator/health/` and `attempt_history.rs` in `crates/protocol/src`,
and `crates/node/src/monitor.rs`.
Tests: `bad_tasks.rs`, `sick_hosts.rs` and `stalls.rs` in `crates/cli/tests/processes`, and
`crates/sim/src/blame.rs`.

## The problem
A failure has three possible causes: the work, the host, or something that all hosts share. Each needs the
opposite answer from the others: fail the job, go on without the host, or wait. A host that fails at once
also asks for tasks fastest, so it can use up every task's attempts before a sound host sees one.

## Whose fault is it?
None of the rejected options was built, so this table has reasons and no figures.

| Option | Outcome |
| --- | --- |
| Exclude a host after some failures in a row, as Hadoop does | Neighbouring bad tasks go to one host together, and an outage gives every host a streak. |
| Exclude it once its failed tasks have succeeded elsewhere, as Spark does | That also describes a fault that has passed, and tasks that fail by chance. |
| Then run such a task on the suspect again, as a trial | Chosen. The same task, at nearly the same time, with only the host changed. |

A streak of three only stops new tasks. The number of trials grows with how often tasks fail by chance. A
task fails for good after four errors or five crashes, on three hosts if there are so many.

An excluded host leaves the view. Merely dealing it no tasks would leave it reducing, saving and relaying the
shuffle, which is where a sick host does the most harm.

## Crashes
A node cannot report its own crash, and the leader may die of the same task. So a node tells its host before
each call into the job, and the host, which outlives it, tells each new leader. The tasks of a batch share no
blame: each then runs by itself.

A task that takes down its whole host leaves nobody to tell. The leader does not know which host has which task, since such
a table would grow with all the threads of the cluster. But it sees which tasks have to be dealt again. One that is orphaned
twice is sent to a host of the leader's choosing, and if that host is lost too, it counts as a crash. So such a task costs
about seven hosts before it is named.

## Stalls
A reducer, a save or a commit is stalled after 20 s without progress, or ten task times, or three times the
longest silence that has ended by itself. The epoch is then ended, and the next one does the work on other
hosts. If it stalls there too, it is probably just long, and patience grows [fourfold](one-deadline.md).

A backup reducer would waste less, but needs the shuffle's input again, and a second way to abort. A new
epoch uses the path that every crash already tests. We did not build the backup.

## Wrong guesses
- **That a failure on one host can be enough.** While the other hosts were busy with long tasks, a task used up its
  attempts on a sick host and ended the job. It now waits for a second host, however long that takes (3163dce).
- **That a suspect task should be kept from the leader's host.** With few hosts left, it then never reached its third.
- **That a task that crashes nodes can simply be tried again.** Each crash took its node's unsaved work, so
  the other tasks made no headway. After the second crash, the job saves first.
- **That trials can be ordered one by one.** The simulator had the task saved between two of them, and a saved
  task was dealt again. They are now ordered together.
- **That an error in a step counts against its host if the step succeeds elsewhere.** A file server's brief
  errors look just like that. Once the simulator checked who was blamed, 13 of 4,000 seeds excluded a sound
  host. A storage error now only makes the host ask a witness whether its mount is bad, or the disk is full.
- **That the slow are always few.** A save that crawled went unnoticed while every host ran a long reducer,
  since all hosts then seemed to be holding the job up. Saves are now counted apart.
