# Many nodes on one machine

Before trying many machines, we ran 2,048 real node processes on one. It has 32 cores, and other builds and tests kept its load
average above 250 throughout. So the times show little, but the starvation was real.

## What broke: a starved node was taken for dead

One of three early launches of `bench shuffle --nodes 2048` ended with a reset link, at a load of about 1,000. That
launch left no other trace. We guessed that the host had killed one of its own nodes.

The host killed a node that had been silent for `--suspect-after`, unless the kernel showed it as runnable at that
moment. But a node can wait ten seconds for a core, get one, say that it is alive, and go back to sleep. If the host,
which is as starved, looks before it has read that message, it sees a silent sleeper.

To provoke this, we ran a small `stream` job on 256 nodes, all confined to one busy core, with `--suspect-after 1s`.

| Rule | Healthy nodes killed | Epochs | Seconds |
| --- | --- | --- | --- |
| Silent, and asleep now | 115, 0, 1,045 | 3, 1, 16 | 15, 6, 47 |
| Silent, and has not woken between two looks (03ab013) | 0, 0, 0 | 1, 1, 1 | cut off at 28, 18, 94 |

A sound node wakes at least eight times in `--suspect-after`, and the kernel counts each time that it goes back to
sleep. The host now looks at a silent node every half of that time. It kills one whose count has not moved, and none of
whose threads waits for a core or a device. How far behind the host is no longer matters, and a paused node is found as
soon as before. A node that keeps waking but never says that it is alive is still killed, after 30 times `--suspect-after`.

Checking the socket for unread bytes was the other option. We did not build it: the message may also be in the host's own
queues, and it does nothing for a node whose main thread waits for a lock that a starved thread holds.

The times in the table follow the other load on that core, and the host itself used under a second of it in the slowest
run. But that run's nodes used 83 s of CPU, for 7 MB of input. The likely reason is that ticks go on at full priority
while map threads give way to them. We have not looked further, since nobody should put 256 nodes on a core.

## 2,048 nodes

    logstep stream --input in --output out --nodes 2048 --threads 1 --memory 32MiB --task-size 16KiB \
        --map cat --reduce 'touch reducing; flock -s hold cat'

The input was 1.5 million lines and 51 MB, in 3,120 tasks. Half the keys were random, and half had a heavy tail. A lock
on `hold` kept the reducers waiting while a script counted the sockets in each `/proc/PID/fd`. `--suspect-after` had
its default, 10 s.

| Load, before and at the count | Seconds to the first reducer | In all, with the count | Shuffle | Epochs | Equals `sort` |
| --- | --- | --- | --- | --- | --- |
| 329, 926 | 51 | 79 | 3.8 | 1 | yes |
| 276, 469 | 9 | 30 | 0.9 | 1 | yes |
| 372, 373 | 11 | 23 | 1.3 | 1 | yes |

Each time a node had 118 to 126 sockets, 243,710 in all, where a full mesh would have 4.2 million. The host had 2,053,
of which 2,048 lead to its own children. No node sent to more than 119 peers, and none was killed.

The benchmark that had failed then passed three launches of three, at loads that reached 750, 890 and 1,305. With so
rare a fault that alone proves little; the table above is the evidence.

## 8,000 nodes, as 250 hosts of 32

`bench/scale/one-machine` ran the parts of the last step on loopback addresses, with storage in memory. The machine was
busy with other work, and had 250 nodes on each core where the real hosts have 32. Each figure is of one run, from
`bench/results/scale-one-machine.json`.

**The jobs ran on 5,120 nodes, not 8,000.** A node of a job has four or five threads, and the machine has 32,768 process
ids. The benchmarks' nodes have one thread each.

![Time against node count](../bench/results/scale-one-machine.svg)

| Part | Nodes | Result |
| --- | --- | --- |
| Joining | 8,000 | 0.8 to 2.8 s after the last launch |
| Shuffle, 16 B a pair | 8,000 | 5.8 s, in 464,000 messages to 58 peers; bare sockets 1.4 s |
| Shuffle, 256 B | 8,000 | 15.0 s, in 2.5 million messages; bare sockets 2.2 s |
| Shuffle, 16 KiB, with `--memory 32MiB` | 8,000 | Cut off after 20 s. No node held 3 MB, nor one of the floor 0.5 MB |
| `--radix direct` | 8,000 | Refused in 3 s: 7,999 links need 18.7 MB, and a node has 8.4 |
| An 8 MiB file to every host | 8,000 | 0.6 s, read once |
| 1,000 patients on a 79 MB index | 5,120 | 41 s, 59 peers, 9 MB a node, the serial run's VCF |
| The same, with 10 hosts killed, 10 paused, then 50 paused | 5,120 | 89 s, 148 peers, 14 MB a node, the same VCF |
| Ten million tiny tasks | 5,120 | 8.9 s, each counted once |

With `--suspect-after 15s`, work went on 6.6, 19.0 and 19.1 s after the three faults, and no healthy host was dropped.
The ten kills were spread over seconds, and took three epochs. A cut needs namespaces, so it was tried on a rig of 15
hosts with 32 nodes and one core each: work went on after 0.5 s for a kill, 15.3 s for a pause and 15.9 s for a cut.

**The shuffle is 4 to 7 times its floor here, and the goal is 2.** Other launches took 3.4 and 3.7 s at 16 B, and 9.5 to
15.6 s at 256 B. Loopback costs the floor almost nothing, while the engine makes, routes and checks 64 million blocks: 1.2
to 2.0 core-seconds a host at 256 B, against 0.3. The profile is flat. Over half is the kernel, with caches that 250
processes share, and no function of ours has more than 5%. `SCHED_BATCH` changed nothing. Frames were half a window ([since mended](small-frames.md)), so
their number followed the budget: 6.4, 3.9, 2.4 and 1.4 million at 32, 48, 64 and 128 MiB.

Nothing broke in the engine. These were mended before they could:

- **Requests to storage followed the nodes, not the hosts.** See [write-coalescing.md](write-coalescing.md).
- **The floor let its socket buffers grow,** so its memory in the kernel followed the bytes a pair. That may be why it
  never finished 128 KiB on 128 hosts. It also ran each size once more to warm up.
- **The script had no way to go on without a host,** and a benchmark waits for all. Each part now starts with a roll
  call, and has a time limit.

One cost is left as it is. Each node maps the 2 GB index for itself, and takes its own page faults. On one very busy core,
four patients took 32 nodes 153 s of CPU, and one node 82 s.
