# Cells, and what a lost host destroys

*Cells and resumable reduces came with 73fd75f, and were [removed](#why-they-were-removed) in 4e10e45. Both can be built
at 40ce9da. Short waves remain, in `crates/protocol/src/coordinator/pacing.rs`.*

## The problem

[The map goes on](silent-hosts.md) while a host is silent. But a wave needs all its members, and a new epoch threw away every
wave under way, even if hosts had only joined. That mattered little while aligning was nine tenths of a campaign. Since it
became cheap, reducing is a large part of the work.

## Cells

With `--cell-size N`, the hosts of `--hosts` are cut into cells of about N. A host's cell depends on its place in that list, so
it is the same after it returns. The leader deals each group's tasks to one cell, and runs that cell's waves beside the others'.

It is the same code. A cell has a view of its own, with ranks from 0, and a second mesh. The wave, the splitters, the router and
the audits do not know whether they serve a cell or the cluster. There is still one tree and one leader, and one log.

Where a group's pairs lie is only a preference. After a silence, and for the last tasks, a group may have pairs in several
cells. The cells then finish their waves, and the whole cluster takes one. It also takes over for the rest of the epoch if a
group does not fit in its cell, or if a cell meets a damaged file. So cells needed no repair code, and no partial waves, of
their own. Later stages always span all nodes.

## A reduce that outlives its epoch

Cells alone would gain little, since every loss opens an epoch, and that ended the waves of all cells. Two ways round that:

| Option | |
| --- | --- |
| Let waves finish before the epoch opens | Not built. A kill would then cost the longest reduce, and it cannot work when the leader is the one lost. |
| **Let the reduce go on, and have the next leader adopt it** | Chosen. |

After its shuffle a node needs no other. So it reduces on, and says so in its first report of the next epoch. If every node of
the wave says the same, the leader has the result written under its own epoch's name, and commits it. The result stays in memory
until then, so no file of an old epoch is ever named by a new record, and the fence and the clean-up are unchanged.

This helps without cells too: hosts that join no longer wait for a first-stage reduce, and no longer spoil one. An epoch that
changes no member does cancel the reduce, because that is how a stalled step is got rid of.

## Short waves where hosts are lost often

The first run with 16 hosts (bb766ab, 256 patients, a host lost every 30 s) showed two things that we had not foreseen.

A wave started every 15 s or so and reduced for many seconds, so a loss often destroyed the reduce of 15 s of mapping. In one
stretch of 31 s, nothing was saved.

Worse, the last stage was one wave of 18 s, and reading the output back before its seal took over 16 s. Both are bound by the
file server and grow with the cohort, and both began again at every loss. With twice the patients, the job might never have ended.

So once a node has seen two hosts lost, it keeps waves short when it leads: they start every tenth of the time between losses,
and a stage that is already on storage is cut into waves of about a fifth of that time. A wave writes a file on every host, so
this is not done where hosts are lost rarely, or never. And a node remembers the large parts that it has read back, and does not
read them again for the next epoch's folder unless their date has moved. (That [could hide damage](digests.md), and is gone.)

## Figures

`bench/recovery campaign --cell-size 4`, on a quiet 32-core machine: 16 hosts of one core on the rig, and patients of 12 Mb at
30x. With faults, a host is killed or paused in turn every 30 s, and is back 15 s later. Each figure is of one run. Neither
command ran to its end, for reasons in the benchmark itself, so these runs' VCFs were not compared.

| Patients | Commit | | First stage | Whole job | Phases |
| --- | --- | --- | --- | --- | --- |
| 256 | bb766ab, before short waves | one cell, with faults | 215 s | over 249 s | 23 |
| 256 | bb766ab | cells of 4, with faults | 205 s | over 226 s | 79 |
| 128 | 9d6270a | one cell, no faults | 98.3 s | 112.5 s | 10 |
| 128 | 9d6270a | cells of 4, with faults | 100.7 s | 115.9 s | 48 |

**The goal of 1.10x for five minutes has not been shown.** The only full-length pair was run at 1c00632 on four cores of a
machine with a load of 70 to 90, with four hosts to a core, and a busy loop in the place of the host that was away
(`--patients 380 --genome-size 4M --options "--memory 512MiB"`). One cell took 352 s through 11 losses, and 270 s without:
**1.30x**. Both VCFs equalled the serial run's. Much of that gap is other people's load, since the faulty run had saved only
60% as much as the calm one before its first fault. Over the last 157 s of its first stage it saved 161 tasks a second,
against 178 in the calm run, which is 1.10x. That stretch was chosen after the fact, so it needs a quiet machine to confirm it.

With cells of 4, the same job took 289 s through 9 losses, and its VCF was right too. That is **1.07x** the calm run of one cell,
though the load on the machine may have differed between the two.

## Why they were removed

In both comparisons under faults, cells of 4 lost less than one cell did. We have no run of cells without faults.
But the right size depends on what the engine does not know when
it opens its first epoch: how many bytes a group will emit, and how long it takes to map. With C cells a group takes C times as
long, and must fit in a C-th of the memory. If it takes longer than `--save-every`, its reads are written to storage and read
back, which is the traffic that waves exist to avoid. On the paper target a genome takes the whole cluster about a minute and a
half, so every cell would be in that position unless `--save-every` were raised to match.

Cells also write more phases, and the leader commits one at a time, in two or three ticks each. By that count 64 cells would
each wait half a minute for their turn on a large cluster. We have not run cells on more than 16 hosts.

So cells were off by default, suited only campaigns of many small patients, and touched 22 files. Their case rested on
single runs on a crowded machine. We did not run them again: a gain on 16 hosts would not have answered either objection
above. Removing them, with resumable reduces, took out 1,080 lines. The same campaign, losing a host every 30 s, is
[measured without them](sick-hosts.md#measured).

One thing had leant on resumable reduces unnoticed. Waves can follow each other with no gap, so hosts that waited to join
were let in just after a wave had started, and that wave was now lost. The leader's host now tells it that an epoch is due,
and it starts no wave until then.
