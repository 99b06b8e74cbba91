# Hosts that had joined late exited minutes after the output

**Showed.** A campaign on 250 hosts with a fault every 5 s gave the right output, but a host that had been restarted was still there after 120 s.

**Found by.** `bench/many-hosts`, with its work folder in `/dev/shm`.

**Cause.** It was no hang. A host that has joined late checks the inputs before it exits, and one does so for all. [Inputs in memory](../../../CHANGELOG.md#costs) are read again for that, here at the modelled server's 25 MB/s.
Stacks showed the others waiting for its verdict. After 5 s, then 10 s and so on, one more takes it for dead and begins a check of its own, and they all share that rate.

| 150 patients, 345 MB, a fault every 3 s | Read | The whole run, less the job |
| --- | --- | --- |
| In `/dev/shm` | 4,256 MB | 98 s |
| On a disk | 685 MB | 12 s |

**Fix.** None. The checks grow only with the logarithm of one check's time, and a cluster's inputs do not lie in one machine's memory.

**Test.** None.

**Cost.** None.
