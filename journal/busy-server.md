# Keeping the file server busy

Code: `unread.rs`, `splitters.rs` and `pacing.rs` in `protocol/src/coordinator`, and `node/src/fragments/heads.rs`.

**The problem.** Where storage is the limit, the map runs at the server's rate. Time is lost after it: the last waves and the output take 15 to 20 s, in turn, and read nothing.
The output has to be read back, which takes 10 s, so that should fill them.

## The method

Six hosts of the rig, each with `--threads 2 --memory 1GiB --cram --gvcf`, and MooseFS at 400 Mbit/s. There are eight gzip pairs of 20 Mb, at depths from 8 to 45.
The floor is the index (88 MB), the input (1,950) and twice the output (514), at 50 MB/s: 61.2 s. The link is duplex, so a job that wrote while it read could take 0.88 times that.

| Three alternating rounds, two quiet cores a host | Seconds | Over the floor |
| --- | --- | --- |
| 5d5d6d5f, which already read large files back early | 63.5, 64.3, 63.7 | 1.04, 1.05, 1.04 |
| With the changes below | 61.6, 61.8, 61.2 | 1.01, 1.01, 1.00 |

The second build also had a shorter preview of the inputs, and a changed aligner.

**An earlier figure of 1.31 overstated the loss.** On five crowded cores, 5d5d6d5f took 1.21 and these changes 1.17, or 1.42 beside other tests. Reducers have priority over mappers, so reads stop whenever cores run out.
Those runs also began as soon as the inputs were copied, and a launch then waits up to 3 s for their dates to settle. The rounds above began 3 s later.

## The changes

They were timed together, but each has its own stretch of the timeline. These are from single crowded runs.

| Change | Before | After |
| --- | --- | --- |
| Reading back starts when the map is over, and not when its last task is dealt. It had taken the link from the tasks that the last wave waited for. | The map ended at 54 s | at 51 s |
| Files are read early from 1 MiB, and not from 8, unless they may be indexes. Only those of the last 2 s wait for their dates. | Linking took 1.1 s | 0.1 s |
| A group that is nearly all one key starts a range, so its node knows that it has the first byte of each file, and writes as it reduces. | The second stage took 5.0 and 6.8 s beside the map | 1.7 and 2.7 s |
| A wave is due once the map has less time left than has passed since the last. | 1.16 times the floor | 1.17: **no gain could be shown alone** |

The last is part of what the quiet rounds timed, and was not taken out again to time the rest without it. It costs two to four more waves at the end of a long job.

Two more came from asking what the code would do at full size. Neither shows on the rig.

- A file was read back by the node that began it, and one node begins the first file of every wave. With a sample a wave, one host would have read every CRAM. Early readings are now dealt to all nodes.
- A file so large that all nodes share its reading was read from its first byte, while its early reading went on. With 1,000 CRAMs on 8,000 hosts, that is all of them twice. Now the one stops, and the others go on from its bookmark.

## What is left

- The server idles for the 2 s of the last check, and for 2 s after the VCF is joined if nothing is left to read.
- Early readings are not throttled. On 100 machines they filled the link, and the last wave took 12 s to plan. Those bytes had to be read anyway, but the wave is open to a failure for longer.
- Evidence is written three times, and the VCF twice: 605 MB are received for an output of 514.
- A lane of just under 200 MB is one task, with one thread's share of the link. It took 25 s, and its sample was always the last.
