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
