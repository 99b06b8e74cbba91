# One command for each key

## The problem

The pattern that logstep was made for is an aligner, and then a caller for each region. `stream` gave a reducer many keys on one stdin.
So a newcomer's job by window took 16 lines, in which `awk` started bcftools for each key and checked its status by hand. With `--reduce-each`, [the guide's](../docs/streaming.md#one-command-for-each-key) takes eight.

## Options

| Question | Options | Why |
| --- | --- | --- |
| Who starts the command | A loop in bash or `awk` within one `--reduce`, or **the node** | A loop would spare attaching the tracer. But it reads ahead, so work could not be saved between keys, and it would hide the command's pipelines from the marks. Not built. |
| What it reads | Whole lines, or **the values** | Every tool would need a `cut -f2-`. A line with no tab gives an empty value, so `wc -l` still counts. |
| Where the key is | In the command's text, as `{}`, or **in a variable** | Keys are data, and must never be run. A key with a NUL, or of over 127 KiB, cannot be a variable, and is refused by name. |
| Folders | Those of the call, or **new ones for each key** | Which keys share a call depends on the cluster. With shared folders, a `>>$TMPDIR/t` would give another answer on other nodes, and two keys' files of one name would overwrite each other or fail the job by chance. |

Two rules of [stints](stints.md) do not fit. To end a call, the node takes back the lines in a reducer's pipe after some key. One key's values may look like the lines of many, so that is switched off.
And the engine grants a call its longest pause again, taking that for the loading of a model. Here each key pays its own start, so a call ends with the first key after its time.

## Measured

On two cores that compilers also used, at a load of 60 to 100, with the tests' profile. The runs alternated, and are rough.

| Job | Seconds | CPU seconds |
| --- | --- | --- |
| The guide's job, on 86,000 reads and 600 kb | 8.3, 8.4 | 10.3, 10.2 |
| `bwa mem -t 2`, `samtools sort`, and bcftools on two windows at a time | 6.9, 6.1 | 8.8, 8.9 |
| 100 keys of `cat` | 0.9 | 1.2 |
| 2,000 keys of `cat` | 20 | 23 |
| The same, `--unwatched` | 33 | 18 |
| Eight keys of `sleep 1` on four threads, and on four nodes | 2.3, 2.6 | |

All 929 sites and genotypes equal the pipeline's. The speed is 0.72 to 0.83 of its, and the aim was 0.95. Where the rest goes was not profiled, and a larger genome was not tried.
A key costs about 11 ms of CPU time. Unwatched, each command also waits at least 10 ms for a scheduler's signal.
