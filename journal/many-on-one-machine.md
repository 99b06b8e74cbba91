# Many nodes on one machine

Before a thousand hosts, 2,048 real node processes on one. It has 32 cores, and other builds and tests kept its load
average above 250 throughout. So the times show little, but the starvation was real.

## What broke: a starved node was taken for dead

One of three early launches of `bench shuffle --nodes 2048` ended with a reset link, at a load of about 1,000. That
launch left no other trace. We guessed that the host had killed one of its own nodes.

The host killed a node that had been silent for `--suspect-after`, unless the kernel showed it as runnable at that
moment. But a node can wait ten seconds for a core, get one, say that it is alive, and go back to sleep. If the host,
which is as starved, looks before it has read that word, it sees a silent sleeper.

To provoke this, we ran a small `stream` job on 256 nodes, all confined to one busy core, with `--suspect-after 1s`.

| Rule | Healthy nodes killed | Epochs | Seconds |
| --- | --- | --- | --- |
| Silent, and asleep now | 115, 0, 1,045 | 3, 1, 16 | 15, 6, 47 |
| Silent, and has not woken between two looks (03ab013) | 0, 0, 0 | 1, 1, 1 | cut off at 28, 18, 94 |

A sound node wakes at least eight times in `--suspect-after`, and the kernel counts each time that it goes back to
sleep. The host now looks at a silent node every half of that time. It kills one whose count has not moved, and none of
whose threads waits for a core or a device. How far behind the host is no longer matters, and a paused node is found as
soon as before. A node that stirs but never speaks is still given up, after 30 times `--suspect-after`.

Checking the socket for unread bytes was the other option. We did not build it: the word may also be in the host's own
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
