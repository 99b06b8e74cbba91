# Outside faults cost time, and not attempts

## The problem

Counts of attempts tell bad work from bad luck: three epochs for a step, six errors for a task, one more try for a lone host's commit, two hand-overs for a leader's, five crashes for a commit, and eight restarts for a node.
But a call that fails does so at once. Four seconds of EIO spent three epochs, and a full disk got no second try at all. Hand-overs were never forgotten, so the third passing error of a campaign's commits ended it.

## Options

| Option | Result |
| --- | --- |
| Larger counts | Not built. How long they last depends on how quickly the work fails |
| Count one failure in each 30 s | Not built. Three restarts of the server during one long wave would still fail the job |
| Fail only after 30 minutes without a saved phase | Not built. A full disk would keep 8,000 hosts idle for that long before anybody was told |
| **Give up once failures have gone on for 30 s, or in six separate outages** (`timing::Outages`) | Kept, for tasks, steps and commits alike |

The second limit is for work that takes over 30 s to reach a bad block. While storage does not answer at all, no epoch opens and no task is tried again, so such an outage may last for any time.
The rule replaces the six errors of a task, and the flag that gave a lone host one more commit. A leader repeats its calls within its epoch, and steps down only after those 30 s. Hand-overs lapse after half an hour.
If the log takes no write either, the work is not at fault, and [hosts wait for 15 minutes](bugs/control/awaited-for-ever.md).

## Kills

A node that is killed from outside looks like one that the kernel kills for its memory, or that its own task does. The first job should go on, and the others must end with a message.
The host tells the second by `oom_kill` in `/proc/vmstat`, and the watcher sees the third coming. The watcher does the same for a task's commands and Python workers.
Any other kill counts against nothing, whether it strikes a task, a reducer, a commit or an idle node, until kills have gone on for half an hour with nothing saved. Later ones count as the crashes or errors that they look like.

| Option | Result |
| --- | --- |
| Half an hour for a host's nodes, and half an hour or fifty kills for a commit | The first version. Tasks had no rule |
| A kill is a quarter of an outage | Built, and removed. The 24th kill failed a job, however soon it came, and the 33rd ended a lone host |
| Kills never count | Not built. Work that a daemon always kills for its memory would run for ever |
| Tell a daemon's kill by the victim's size | Not built. Nothing tells what a daemon's limit is |
| **Half an hour without saved work** | Kept. It has no count of its own |

## What failed

- Each try at a commit at first took a new epoch: 39 for three leaders, and 20 with longer pauses. It now takes five, as in 0.2.0.
- A step that met an outage opened an epoch each second. The pause is now as long as the outage has been, up to 10 s, so 30 s of it take at most eight.
- A proposal that waited for room on a full disk got its host excluded for slow storage (seed 113). A full disk now counts among the errors that excuse that.
- An excluded host's trial reads its file back, to catch one that spoils its writes. When an error of that reading failed the trial, 6 of 600 seeds with errors of storage excluded a sound host. Only wrong bytes count now.

## Cost

An error that lasts fails a save after 30 s instead of 3, and a task after 37 s instead of 22. A commit's takes 30 s on one host, and up to 90 s on several. A full disk is reported after 30 to 60 s instead of at once.
