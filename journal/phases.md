# Barriers, saves and compression

This page settles three questions: whether mapping should stop during a wave, how often to save, and whether to
compress.

Each rival design was built behind a switch, and removed after it was timed. `bench/trials` at
7a8fb97 has them all. Runs alternate. "The rig" is four hosts and a file server on one machine, every
link at 800 Mbit/s, with the state and the output on the server and the input local. It ran on a
crowded machine, so trust its bytes more than its seconds.

## Overlap against barriers, and how often to save

With a barrier (12fcd8c), no task is dealt during a wave or a save. Tasks already queued run on.
A campaign of 16 patients on 2 Mb with a hot region, 504 MB of input, on 32 nodes of a quiet machine:

| `--save-every` | Overlap, seconds | Barriers, seconds | Phases | Written |
| --- | --- | --- | --- | --- |
| 60 s | 3.32, 3.28, 3.37 | | 2 | 5 MB |
| 2 s | 3.22, 3.22, 3.30 | 3.21, 3.28, 3.33 | 8 | 5 MB |
| 500 ms | 3.31, 3.28, 3.25 | 3.29, 3.30, 3.34 | 20 or 21 | 67 to 88 MB |

32 patients on 0.5 Mb, on the rig:

| `--save-every` | Overlap, seconds | Barriers, seconds | Phases | Written |
| --- | --- | --- | --- | --- |
| 60 s | 15.6, 8.5, 13.3 | | 2 | 6 MB |
| 4 s | 7.8, 10.9, 5.7 | 8.8, 13.2, 4.9 | 6 | 6 MB |
| 500 ms | 8.2, 9.6, 7.5 | | 34 | 193 MB |

We expected barriers to lose, and **measured no difference**. On one machine a wave is short, and
the cores that it takes are the map's. Overlap stays because it is no more code, and because a
barrier idles every core for as long as the slowest write takes. That gain at scale is not shown here.

Saving often costs bytes. While a patient is reduced before a save is due, only its evidence is
written. Once saves come sooner than that, aligned reads are written too: 15 to 30 times as much.
So the default stays at 60 s, and should be longer than the cluster takes over one patient.

## LZ4

Blocks of 64 KiB were compressed on the wire, or in stored runs (68d72c4). The `stream` job sorts
FASTQ records, one a line, in about twice the nodes' memory. All times are from the crowded machine.

| | None | LZ4 on the wire | LZ4 in storage |
| --- | --- | --- | --- |
| 1 GB, local disk, seconds | 9.2, 12.7, 13.3 | 9.8, 11.8, 14.7 | 12.0, 14.4, 17.3 |
| 200 MB on the rig, seconds | 9.8, 9.7, 31.3 | 9.8, 9.6, 9.7 | **7.9, 7.7**, 17.2 |
| There, MB shuffled | 205 | 98 | 205 |
| There, MB written, with the output | 406 | 406 | 299 |

| The campaign on the rig, saving every 500 ms | None | LZ4 in both |
| --- | --- | --- |
| Seconds | 8.2, 9.6, 7.5 | 13.0, 10.1, 8.5 |
| MB shuffled | 206 | 143 |
| MB written | 193 | 137 |

On the wire LZ4 halved the bytes of text and saved no time: the hosts' links together are faster than
the one server's. In storage it saved a fifth of the time of a text job that spills to a throttled
server, and lost as much on a local disk. The campaign gained nothing, and at the default setting
its writes are 2% of its reads. So there is no compression. If spilling text jobs come to matter,
LZ4 in storage is the one worth bringing back, as an option.

For the packed read format, see [read-format.md](read-format.md).
