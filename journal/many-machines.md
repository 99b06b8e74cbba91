# 0.2.0 on many machines

## The questions

These were written before any machine was borrowed. One machine cannot answer them, since its hosts share one kernel, page cache and clock, and its links cost nothing.

1. Does the campaign with `--cram --gvcf` come within 1.15 times its floor, with a real file server and real links? Both shapes count: many small patients, and a few large gzip pairs.
2. Does it stay within 1.25 times of that with a host lost every 10 s, and 1% of the hosts sick?
3. Does the index reach all hosts within 1.3 times its floor?
4. Is every delivered sample whole after the file server loses power?

A first round on 32 hosts tries the scripts, and shows what to mend. The second question takes 100, so that one of them can be the sick hundredth. Earlier runs had 125.
Hosts get two cores, since [one core could not carry the index](scale.md#where-a-calm-runs-45-s-over-the-floor-go). 0.1.0 runs on the same machines, in turn.
