# 0.2.0 on many machines

## The questions

These were written before any machine was borrowed. One machine cannot answer them, since its hosts share one kernel, page cache and clock, and its links cost nothing.

1. Does the campaign with `--cram --gvcf` come within 1.15 times its floor, with a real file server and real links? Both shapes count: many small patients, and a few large gzip pairs.
2. Does it stay within 1.25 times of that with a host lost every 10 s, and 1% of the hosts sick?
3. Does the index reach all hosts within 1.3 times its floor?
4. Is every delivered sample whole after the file server loses power?

A first round on 32 hosts tries the scripts, and shows what to mend. The second question takes 100, so that one of them can be the sick hundredth. Earlier runs had 125.
Hosts get two cores, since [one core could not carry the index](scale.md#where-a-calm-runs-45-s-over-the-floor-go). 0.1.0 runs on the same machines, in turn.

## The first round

This was 5d5d6d5f on 32 hosts, with 1,000 small patients. Each line is one run, and every output equalled the serial run's as far as it went.

| Run | Seconds | Floor | Start | Index | Map | Until sealed | After the seal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm. By our mistake it lacked `--cram --gvcf` | 171 | 129 | 21 | 23 | 109 | 9 | 10 |
| The same with a host lost every 20 s | 217 | | 26 | 21 | 137 | 27 | 7 |
| Calm, with both options | 250 | 186 | 25 | 22 | 129 | 39 | 35 |
| The same with a host lost every 20 s | over 330 | | 27 | 22 | 168 | 60 | over 50 |

Eight gzip pairs on 16 hosts, also without the options, took 155 s for a floor of 126. The server was making serial runs meanwhile, and its disk was nearly full in the last run.

None of the causes had shown on one machine, where a request to storage takes microseconds. Here it took 2 ms, and far longer once the reads filled the server's link.

| What we saw | Cause | Change |
| --- | --- | --- |
| 20 s before the first epoch | The planning host previewed all 28,000 small files | The preview ends after 2,048 files, unless they are large |
| No wave for 50 s, and then one so large that the reads stopped for it | Listings were committed on a timer, faster than storage could commit them. A wave starts only when nothing waits to be committed | Listings gather while a commit is under way |
| With losses, the map stood for up to 36 s | It is held while waves are behind. That was judged by the oldest unsaved task, which was waiting for a straggler of its sample | Only the tasks of complete samples count |
| 35 s after the seal | One host deletes and opens each file, and its kernel locks a folder for each request. 2,000 files took 7.8 s to delete and 3.8 s to open in one folder, and 0.8 s each in 64 folders | See [the last check](last-check.md) |
| The job failed when its GlusterFS server restarted | A step that fails on every host was taken to be hopeless, even with `ENOTCONN` | Errors of storage get their three epochs there too |
