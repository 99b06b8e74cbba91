# Bugs

One page for each: how it showed, its cause, the fix, its test, and what the fix cost. The first were found by ten reviews of bc4a6a6, and their files
carry their review's name and number. Those that start with `new-` came from checking the fixes, and some were caused by one.
The open ones are the README's [known issues](../../README.md#known-issues). Those that no fix can remove stay in their area, and are among [the limits](../../docs/limits.md).
Many pages are of mechanisms that [pinned sheets](../pinned-sheets.md), [the fence](../fence.md) and [teams](../teams.md) have since replaced.

| Area | Pages |
| --- | --- |
| [Open](open/README.md) | 28 |
| [The state folder and the output](storage/README.md) | 109 |
| [Hosts, waves and failures](control/README.md) | 106 |
| [Launching, planning, mounts and inputs](launch/README.md) | 84 |
| [Reads, references and calls](calls/README.md) | 104 |
| [Sheets, reuse and deliveries](samples/README.md) | 67 |
| [`stream`, and what tasks use](commands/README.md) | 82 |
| [Python jobs](python/README.md) | 132 |
| [Memory and other resources](memory/README.md) | 14 |
| [Access and other accounts](access/README.md) | 28 |
| [The tests themselves](tests/README.md) | 3 |

## What the first fixes cost

- **Speed,** on 32 quiet cores, in three alternating runs against bc4a6a6. `bench/genome` took 52.7 s (51.4 to 53.5) at b45064b1, against 47.7 s (45.8 to 48.9), and 7% more CPU time.
  Those runs waited longer for the machine's own cores, so some of that may be noise: with 1,000 Mb, c360a315 took 15.0 s (14.5 to 15.7) against 15.1 s. SNPs scored the same, and indels' recall fell from 0.9347 to 0.9345.
- **Storage.** `bench/gzip-cohort --patients 8 --seconds 40` moved 1.08x the input and output at cc93bea0, as at bc4a6a6. With a host killed it was 1.15x to 1.23x, against 1.13x to 1.30x.
  The script has changed between the two, so its times do not compare. Until [receipts](../receipts.md), `call` then read each lane twice, which the client's cache hid:
  at ab3fdbc5, one small run moved 1.07x, and one of `bench/large-files` was served 1.06x. Without a cache it would be about 2x.
- **The real counts.** At cc93bea0, `bench/rehearsal --only runs` finished ten million lanes in 370 s on a crowded machine, with 42 million requests where it had made 0.8 million. With 10,000 patients, its slowest tick missed the goal of 50 ms, at 80.
- **Formats.** State folders, indexes and `evidence/` from before are refused. Run `logstep index` again. Hosts of earlier versions cannot join a job.
- **Planning and listing** read two or three times as much, since hosts vote on them. Listing ten million pairs of files [took about 240 million requests](storage/storage-16-swapped-inputs-unnoticed.md) on three hosts.
- **Mounts.** One host whose mounts show more inputs than the others' stops the job, and the output may wait 30 s for it.
- **Resumes** of `stream` and Python compare more, and so refuse some harmless changes, with a way out.
- **`--overwrite`** runs a finished job of the user's own code again. After a `kill -9` it first waits for twice `--suspect-after`.
- **The state folder** must be new or empty, and is private. Each host keeps a folder of links in its own `/tmp` while it runs.
- **`stream`** refuses a few rare constructs of bash, and says what to write instead. Each command takes 5% longer, and at least 10 ms: 300 tiny tasks took 7.5 s on crowded cores, and had taken 3.9 s.
