# Ten times the messages

Code: `crates/collective/src/router`. The counts come from its `census.rs`:
`cargo test -p logstep-collective messages_by_kind -- --ignored --nocapture`.

**The problem.** On 125 hosts of 64 nodes, an exchange of 256 B a pair took 1.9 times as long as on bare sockets, with ten times the messages.

**How we looked.** Equal hosts all do the same, so the census runs one host's 64 routers, and turns each frame that leaves into the one that
would arrive. That counts an exchange among 8,000 nodes in under a second. It gave 851 messages a node, where bare sockets send 84.

**Why.** Those nodes had 32 MiB, so their routers had 4. That is shared out among 39 links, then between sending and receiving, then between the
two stages that use a link within the host, and a frame was half of what was left: 12 KB. A node moves 6 MB, in 470 frames, and nearly each was answered by a frame of credit.
Bare sockets leave all that to the kernel's buffers, and count one message for each link. With a router of 32 MiB, which a node has from 256 MiB on, the same exchange took 195 messages.

## Options

For each node of 125 x 64. A *wake* is a node finding work after it had none, and a *wait* is the whole host idle until the network answers.

| At 256 B a pair | Data | Credit | Wakes | Waits |
| --- | --- | --- | --- | --- |
| Frames of half a window | 470 | 381 | 98 | 29 |
| The same, and a host's nodes start at different hosts | 470 | 378 | 57 | 17 |
| Frames of a whole window, filled on credit | 241 | 188 | 219 | 121 |
| Frames of a whole window, filled without credit | 232 | 162 | 42 | 15 |
| **The same, and starting at different hosts** | 232 | 161 | 30 | 11 |

The third row was our first guess, and the commit before the mend has it. It halves the messages, but a sender then stops after every frame. A sender's
memory was a window already, so it can as well fill the next frame while it waits. Windows of 128 KiB and more keep frames of half their size.
Relays now also remember each destination's outlet, where they worked it out twice for every block. We did not measure that apart.

| Messages a node | 16 B | 256 B | 2 KiB | 16 KiB |
| --- | --- | --- | --- | --- |
| Before | 84 | 851 | 7,645 | 80,635 |
| After | 69 | 393 | 3,554 | 38,970 |

## On real sockets

512 nodes of 32 MiB as 16 hosts on one machine, by gateways, at 4 KiB a pair, so that a node moves as many bytes as above. Three alternating
launches of seven exchanges, on a machine at a load of about 200, so the CPU time says more than the clock.

| | Messages a node | CPU seconds a launch | Seconds an exchange |
| --- | --- | --- | --- |
| Before | 754 | 93, 91, 88 | 2.8, 2.4, 2.0 |
| After | 408 | 64, 67, 56 | 1.3, 1.6, 1.3 |
| Bare sockets, 32x16, run afterwards | 46 | 26, 22, 18 | 0.47, 0.41, 0.24 |

Bare sockets take two hops there and not three, and neither encrypt nor check. With 128 nodes of 256 MiB on two cores, at 64 B, 1 KiB and 16 KiB, the messages
are the same as before and the times cannot be told apart: 8.6, 9.4 and 10.1 CPU seconds before, and 7.3, 10.1 and 9.8 after.

**The aim of 1.2 times bare sockets is met at one size of three.** It is far off on one machine. [On many](scale.md#once-each), 7,296 nodes took 1.30, 1.17 and 1.71
times as long at 16 B, 256 B and 2 KiB. What is left is the
fixed division of memory: a sender goes through the ranks in order, so it uses one link's window while the others lie empty. Windows that follow the
traffic would mend that, and are not built. Nor are larger windows for the links between hosts, which on paper save under a tenth.
