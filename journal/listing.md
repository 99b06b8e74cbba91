# Planning on the nodes

Code: `crates/api/src/listing.rs`, `crates/inputs/src/listing/`, `crates/protocol/src/coordinator/planner.rs`.

## The problem
One host looked at every input file before any task started, and held a record for each:
[445 MB for a million files](planning.md), so 9 GB for the campaign. Every host that found the job
finished did the same again. But that look is also what finds a missing file in the first minutes and
not on the third day, and what refuses to resume when a file has changed. Both had to stay.

## What we do
A job's plan may name *sources*, such as a sheet's patterns, and leave their *items* to `Job::list`.
The leader gives sources to nodes in batches. A node writes the items to storage in compressed pages,
and reports a pointer and a count. The leader commits that to the log, and deals the source's tasks. A
mapper reads the one page that its task is on.

A resumed job lists every source again, those with work left first. The node streams the old listing past
the new one, and refuses a difference in any item that saved work has read, by the file's name. No group
is reduced before its sources have passed, and no output is sealed before all have.

### How tasks are numbered
A task's number decides the order of its values, so it must depend on the input alone.

| Option | Outcome |
| --- | --- |
| List everything first, then number from 0 | Not built. No task could start until the last folder had been listed. |
| Number each source once all before it are listed | Not built. One stalled source would hold up all after it, and the groups' borders would change while the job ran, in every node. |
| **Set ten million numbers aside for each source** | The groups are known from the start. Sets of tasks are stored as stretches, so the unused numbers cost nothing. An error may name `task 9990000017`, but it names the file too. |

### Small inputs
At first the planning host tried to list all sources itself, and gave up beyond 32,768 files. We doubted
that the second path was worth having, and ran both. `bench/planning --hosts 4`: 27,800 files, a server at
100 Mbit/s, on a busy machine, alternately.

| Who lists | Until the first epoch | The whole job | Served |
| --- | --- | --- | --- |
| The planning host | 1.36, 1.34, 1.60 s | 31.1, 32.0, 32.5 s | 313 to 314 MB |
| The nodes | 0.50, 0.45, 0.54 s | 31.7, 31.5, 32.4 s | 320 to 323 MB |

We had expected the nodes to be slower, and they are not. We kept the first path even so, for what the user sees, and that
was a mistake. It meant two ways to number tasks, to store items and to find a change, and the real campaign would have used the
ones that almost no test did. A large file could be repaired only on the first path.

**Now the nodes list every source.** The planning host *previews* the first 32,768 files with the same code, and keeps
only their count and size. So a mistake in a small cohort is still refused before anything is saved, and the total is
known at once. The price is a second look at those files, a read of one page for most tasks, and task numbers with gaps.
On a real file server that look [took 20 s](many-machines.md#the-first-round), so it now ends after 2,048 files unless they average 8 MiB.

A listing has a digest of its items. If a stored listing is damaged, the launch fails, and the next one goes on
if its own listing has the same digest. `provenance.json` takes the files' names from the listings, up to 32,768.

## Measured
`bench/many-files --nodes 4` runs a sheet of 1,000 patterns over millions of empty files, and checks the VCF.
These runs had 4 cores of a busy machine, and the files were in tmpfs: a file server would be slower.

| Files | First task done | Largest process | Whole job | Rerun when finished |
| --- | --- | --- | --- | --- |
| 2 million, three runs | 1.21 to 1.31 s | 32 to 33 MiB | 11.9 to 13.3 s | 7.8 to 10.5 s |
| 8 million, one run | 1.32 s | 41 MiB | 68 s | 33 s |
| The goal | 10 s | 80 MiB | | |

The limit is the run's `--memory` of 32 MiB and the slack of 48. A rerun still looks at every file once.

## A rerun of a finished job
It must refuse a changed input or script, on every host, and so somebody has to look at the files.

| Option | Outcome |
| --- | --- |
| Only the first host looks | Not built. The others would exit 0 on a stale output, and so would any host that is run alone. |
| Each host looks at its share | Not built. The same, for every share but one. |
| Keep the last result for some seconds | Not built. An edit and a rerun fit in a second. |
| **The hosts of one run share one look** | They meet in a folder, which each may join only once, so the next run gets a look of its own. A refusal needs a second host's word. |

The look takes as long as listing does, so with millions of files "exits at once" is some seconds or more.

## Limits
- A source is listed by one process, and `call` holds its files while it sorts them. One pattern
  over millions of files, or many patterns over one such folder, takes memory in proportion.
- A sheet that names each file in a row of its own is held whole by the planning host.
- `stream` names no sources. Its plan has its tasks, since they must be numbered from 0 and lines run from file to file.
- If a listing is damaged and one of its files has changed too, the job is refused. That listing was the only record of what
  the saved work read.
