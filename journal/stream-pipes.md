# Feeding a user's command

Later faults in `stream` have [a page of their own](stream-correctness.md).

**The problem.** A command has three pipes. Whoever blocks on one of them can wait for ever: the command may
write before it reads, flood its stderr, fall silent after its task was given to another node, or fail and leave
a background child holding its output open.

**Options.** One thread that polls all three pipes, or blocking pipes with a thread for each. Both are in
`crates/stream/examples/feeders.rs` at f3f52bb. The threaded one there has no cancellation, which flatters it.

GB/s through the map side alone, with `cat` as the mapper, on 980 MB of 98-byte lines in memory. Every run's byte
count was checked. Worst to best of three alternating runs, on 32 cores that others were using too.

| Task | Workers | No command | Poll, 256 KiB pipes | Threads, 64 KiB | Threads, 256 KiB | Threads, 1 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 8 MiB | 1 | 1.7 to 2.0 | 0.41 to 0.51 | 0.32 to 0.38 | 0.51 to 0.60 | 0.51 to 0.60 |
| 256 KiB | 1 | 1.8 to 2.5 | 0.06 | 0.05 to 0.06 | 0.06 | 0.05 to 0.06 |
| 8 MiB | 32 | 34 to 42 | 3.3 to 3.5 | 3.5 to 3.6 | 3.2 to 3.5 | 3.1 to 3.3 |
| 256 KiB | 32 | 38 to 47 | 0.94 to 0.98 | 0.24 to 0.27 | 0.25 to 0.27 | 0.25 to 0.27 |

**Chosen: the poll loop.** Threads are somewhat faster for one worker with large tasks, where reading gets a core of
its own. With every core busy they are level, and with small tasks 3.5x slower. The loop also sees a cancellation or
a failure within 50 ms with no further machinery.

- Pipes of 256 KiB help a lone worker. 1 MiB adds nothing, and 32 workers with two such pipes would use up the 64 MiB
  that Linux lets an ordinary user have. We expected larger pipes to help a busy machine too. They don't.
- Starting `sh -c cat` costs about 4 ms here. So the default task is never under 256 KiB, a command that is left
  out starts no process, and the default aims at a thousand tasks rather than more.

# Where a line belongs

The inputs are one stream, as `cat` makes it, so a file with no final newline runs on into the next. A task owns the
lines that start in its range of bytes. Planning reads one byte of each file, its last, and no more unless
`--task-lines` is given. The catch is resuming: a task can depend on the file before its own and on those after.
A property test changes one file at random, and checks that every task whose listed inputs look the same still reads
the same bytes.
