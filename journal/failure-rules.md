# The exact rules for bad tasks, sick hosts and stalls

The operating guide once gave every threshold, and users could not find the few that they can act on. It now says what they will see.
These are the rules of 0.2.0. Those for outages and kills [have changed since](outside-faults.md). The durations are in `crates/timing`, and [one deadline](one-deadline.md) says why they are so.

**A task that fails** is tried on other hosts. After four errors, or five crashes of its node, the job
saves what is finished and fails, naming the task, its input and each cause. With `--keep-going` it first does and
saves all other work, and then names every such task. Running the command again gives them fresh
attempts. If tasks used to succeed and now all fail, or one meets I/O errors, they get 20 s more for the cause to pass. Five crashes of the leader in
the same commit fail the job too. A task or a reducer that takes down its whole host is named after about seven hosts.
A node that falls silent is replaced. If its task has failed or met a lost node before, or it has been restarted eight times in a row,
it is first sent `SIGCONT`. Its silence counts as a crash only if that does not help, and only after those eight restarts.

**A host is excluded** when its real work shows it to be worse than the others at the very same thing. The leader's
host is no exception. A cause that afflicts most hosts is blamed on none of them.

| What is wrong | How it is found | Its trial |
| --- | --- | --- |
| Tasks fail, crash or time out there | It fails several, and keeps failing one that has succeeded elsewhere. A full shared disk does not count, and I/O errors must come 32 times in a row. | That task |
| Reducers fail there, or work stalls there twice | The same wave succeeds without it. | A write |
| A slow processor | Its tasks keep taking four times as long as the median host's. | Tasks, on all its threads |
| A slow or lossy link, or one that keeps failing | So do its shuffles, or its reports keep pausing, or it is dropped a third time in half an hour, and far more often than most. | A transfer to another host |
| Slow storage, or a write that never returns | So do its writes. If saves give nothing to compare, a few hosts time a write. Or storage stops answering it alone, in all or in one of the job's folders as it leads. | A write |
| A bad mount | A file that it opens is not on the shared storage, or other hosts can read or write what it cannot. Or its I/O errors, and few other hosts', have ended four epochs. | A write |
| Other inputs | It cannot plan the job or list a source, or it lacks files that the launch has, or has other versions of them. | A write, and the same files and plan |

A host that is only slow stays for as long as it gives more than it costs. Hosts are excluded together, and between
waves unless waiting would cost more. The last host is never excluded. Slow links are found only on Linux 4.10 or later.

`logstep status`, the report and stderr name each excluded host and the reason. It loses its unsaved work. Its command
keeps running, and exits with the others. Meanwhile it repeats its trial, ever less often, and returns once it has kept
passing for 10 s, at half the others' speed or better. It stays out for 10 s at least, and each relapse within half an
hour makes that four times as long. A sound host is [now and then excluded too](bugs/control/new-control-sound-host-is-excluded.md), and returns in that way. That has been seen with a file server that starves
some writers, a badly overloaded planner, and a small cluster in which half of a host's peers had bad links.

A host whose mount is wrong exits with that error instead if it sees neither the job's secret nor its log, is the last member, or can reach no other host. The others go on.

**A reducer, a save, a commit or a step has stalled** if its node has moved no pair and no byte for 20 s, for ten
times a task's usual time unless it is a shuffle, and for three times the longest silence that a reducer has come back from.
A command or a Python reducer that keeps a twentieth of a core busy is not silent, so only `--task-timeout` ends an endless loop.
The time doubles if many nodes are silent, and starts again when the file server comes back from a stall. The work is then done again in a new epoch, on other nodes
where it can be. Work that is as silent the second time is probably just long, so it gets four times as
long, and so on.

**A map task** that runs far longer than most is also started on an idle thread, unless it is a Python function or a [command](../docs/streaming.md#when-a-command-has-failed), whose files
a second attempt could spoil. So a slow host holds up the end of such a job. Any task is given up and tried again once it has computed nothing for a minute and for ten times the usual time.
A command or a Python function gets ten minutes if no task has finished, and is also given up once it has run for ten times its limit. Each time the next attempt may wait four times as long,
and compute for ever. A hang is not among a task's four errors. A node whose hung threads leave no room for a retry is replaced.
