# Not swamping the file system

Code: `crates/protocol/src/coordinator/throttle.rs`, fed by `crates/node/src/leader/latency_probe.rs`.

## The problem

We had planned for 8,000 nodes reading the index at once. We had not seen that reading the *input*
is the same failure. It showed in the first fault run on 16 machines, with 128 nodes and a server
held to 200 Mbit/s. The answer was right, but

- no phase was saved for 229 s, because a wave's few round trips to storage each stood behind 128
  readers, and the next fault always came first;
- healthy hosts were dropped as cut off from storage, since their probes took over 4 s.

Reading more files at once got the bytes no sooner. It only made a queue.

## Options

| Option | Result |
| --- | --- |
| No limit | The run above: 28 epochs, 332 s. |
| A fixed limit | Not built. The right number is 12 on our rig and thousands on Lustre. |
| Control by the tasks' own times | Not built. Tasks differ, and a sleeping mapper looks like a slow disk. |
| **Control by the time of an empty request** | The same faults: 11 epochs, 161 s, no healthy host dropped. |

The second run also had the fix to the heartbeat file ([scale-earlier.md](scale-earlier.md)), which accounts for the
epochs after the last fault. Each was run once.

The leader looks up a name that does not exist, ten times a second. While that takes over 200 ms, it
cuts the number of tasks that may be out at once; otherwise it lets it grow. On a local disk the
request takes microseconds, and there is no limit.

## A wrong guess

We took congestion to mean delay. But the throttled link has a short queue, and drops packets
instead. Nine requests in ten came back in 2 ms and the tenth after a retransmission, so the window
grew faster than it was cut. At 128 hosts it settled at about 250 tasks and 10% loss (from the
server's socket counters). In one run of two, three healthy hosts were dropped and came back, most
likely after 10 s of lost retransmissions to the server. Now the window grows with the square of the
time since the last cut, as in CUBIC.

When tasks are scarce, rounding gave them to the same few hosts in every tick. Orders now round by a
hash of the first task.

## One late answer

On 250 machines, the calm map left a quarter of the server's link idle, and its rate swung between 40 and 120 MB/s. We suspected the leader's host.
But in those records 2.6% of the leader's look-ups took over 200 ms, and 3.8% of the other hosts'. So late answers were everybody's, most likely from lost packets.
Each cut the window by up to 40%, and again every half second until it came, so the window fell at random.

We tried other cuts on a throwaway model of that server, with those delays, 20 seeds each. It gave 3.8% of late probes for the old rule without being fitted to that.

| For a delay that has not lasted a second | The link is busy | Probes that are late |
| --- | --- | --- |
| Up to 40%, as before | 83% | 3.8% |
| **A tenth, once** | 93% | 6.3% |
| A twentieth, once | 94% | 7.0% |

Not to cut at all was not tried, since healthy hosts were once dropped at 10% loss. Nor was a probe on several hosts. [On 499 machines](499-machines.md) the window stayed about 110, and the map took 110 s for a floor of 105.
The price is a longer queue: commits there took up to 13 s.

## A window that nothing fills

The window grew whenever nodes asked for more than it allowed, even if there was no task to deal. While sources were being listed, a quick server so got a window of thousands, and then all those tasks at once.
It now grows only while more tasks are pending than it has room for.
