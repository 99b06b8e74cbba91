# Stints: saving a reduce as it goes

Code: `api/src/stint.rs`, `node/src/reducer/parts.rs`, `protocol/src/coordinator/wave.rs`, `jobs/stream/src/shell/reducing.rs` and `python/logstep/_bell.py`.

## The problem

A user's reducer may take hours over a few kilobytes. The ledger knew only a prefix of the keys as reduced, so nothing of a wave could be saved before all of it was done.

## Options

| Option | Result |
| --- | --- |
| Time the waves, from a small one on | Built (27399bac), and [removed](bugs/commands/new-timed-waves.md). Every wave is a barrier, and quick jobs paid for it too |
| Give up a late wave, and start again smaller | Kept for the stages before the last. It costs quick jobs nothing, but repeats calls, which commands with side effects must be spared |
| Have all nodes stop at a deadline, and commit in rounds | Not built. Each round waits for its slowest key |
| **End each call by its own clock, and commit parts out of order** | Kept for the last stage |

Earlier stages cannot do the same cheaply: their reducers append to files that many nodes write in the order of the keys.

## How

When its time is up, a call finds that its pairs end after the current key. The thread reports the part, and goes on with another call. No thread waits for another.
A call's longest pause in reading does not count, and it gets at least as long to work. Our first rule excused only the time before the first read, and `cut -f1 | slow-to-start` then got one pipeful a call.

Each part names its range of keys. The leader commits those that have come, once the map output that they were made from is saved, since the other keys must come from the same attempts.
The ranges lie in the manifests, and not in the log, which would otherwise grow with the threads. A later wave's survey reads them, and that wave neither sends nor reduces their keys.
Nothing of one epoch is adopted by another, so fencing is as it was.

## Reducers in other processes

A pipe or a socket holds thousands of small keys, so the end of the pairs comes too late there.

| Option | Result |
| --- | --- |
| **`stream`: feed the first 64 KB in growing doses** | Kept, for programs that read in blocks. It is not enough by itself: after many quick keys, a dose holds all the slow ones |
| **Python: a second channel** | Kept. The worker looks at an `eventfd` between keys, and says after which it has stopped |
| **`stream`: take back what is still in the pipe** | Kept. It is exact for a shell's `read`, and leaves any other program its own buffer |
| `stream`: time a small call first | Built (db01f369), and removed. It bounded `sort \| slow`, but `grep` failed on a first range with no match, and `wc -l` on one thread gave two counts |

A reducer that only waits, with all its keys in the pipe, at first seemed to have stalled just as its stint of 20 s ended. Its reading, or in Python its records, now count as progress.

## Reducers that read far ahead

From outside, `sort | slow` and `sort | quick` look the same until they have had all their input. So one of the two must be started twice, and we chose the slow one (`api/src/stint/ration.rs`).

A call is given up if it has read several keys, and then nothing for a stint, though its input has ended or it is writing. The tracer must vouch that it has left no trace. The next call gets one key,
and later ones what takes half a stint at the last one's pace.

| Case | What happens |
| --- | --- |
| The one key takes long too | That may be the start, so all the rest is tried again, with six times that patience |
| The slow keys come last | No call gets over an eighth of what has overrun, so each overrun closes in on them |
| A start takes longer than the quickest call did | Rations shrink until a call has one key, and later calls may take three times as long as that one. At first only the quickest call counted, so `cat; sleep $((RANDOM % 4))` went on with ten keys at a time, as a fault test found |
| One key is slow | Patience grows by the time that was given up, which bounds the waste |
| It runs a `grep` that must find something | It is never given up |
| It fails on few keys | It gets all the rest, and is not given up again |

Taking lines back from the pipes between stages was not built. Nothing proves which keys those lines are of, and it does nothing for a program that loads its input by itself.

## Figures

One run each, on five crowded cores.

| | 0.2.0 | Timed waves | Stints |
| --- | --- | --- | --- |
| Python, killed after 500 calls with `save_every="1s"`: calls that run again | 500 | not kept | 16 |
| A start of 17 s, and two flapping hosts | 104 to 130 s | mostly over 155 s | 131 s |
| 400 slow keys on 64 threads | 23 s | 64 keys in 90 s | 17 s |
| 8 heavy keys among 6,400 | 12 s | 56 s | 12 s |

The flapping script looks for the output only every 26 s.

## At scale

A reduce that is shorter than a stint costs nothing, and `call`'s stint is ten minutes. A longer one makes a part for each thread and stint, and the leader holds all parts as it makes the output.
With the default of 20 s, 1,000 threads make 180,000 in an hour. Far larger jobs of that kind should raise `--save-every`. We have not run one.
