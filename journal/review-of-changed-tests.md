# A review of the changed tests

A test that changes along with the code can hide a fault. So somebody who wrote none of the 87 commits from 5d0fc182 to 524b171a read each change that they make to an existing test, checker, scenario, planted bug or excuse.
The review compiled nothing and ran no suite. Where a verdict rests on a trial, that used a release build of a68bdbaf.

## Weaker

| Commit | Change | What it cost | Outcome |
| --- | --- | --- | --- |
| a48eb6f3 | `gvcf::nothing_is_sure_of_the_reference_where_dropped_reads…` has its copy at 35x, not 45x | **It hid a new wrong answer.** On the test's own reads at 45x, 50x and 55x, a false deletion of 200 bases passed with a `GQ` of 99. The build from before these commits erred only at 70x. | [A mend](reads-that-mislead.md#a-lone-intron-between-long-exons) puts 45x back with the same assertions. It was read, not run, and came after 524b171a. By its own figures, such a deletion still passes in 2 to 6 of 20 seeds at 30x. |
| 32ef7c08 | The simulator's long reducer says that it is at work, and its excuse is gone | No seed had a sound call that is silent for longer than a stall | Restored as a process test by 200a8540 |
| fcdd108e | `check/chores.py` counts more as doubt: all forerunners of an output, and lanes that any launch has frozen | It accepts more refusals, and forgets neither when a state folder is gone. Wrong answers are judged as before. | Accepted, since it follows the product's new rule. A needless refusal is a little harder to find. |

## As strict, or stricter

| Commit | Change | Verdict |
| --- | --- | --- |
| a64813bf | Two disks are full for 25 s and 28 s, not for 60 and 10 writes | Stricter. The 60 writes took about 20 s. |
| a0eb9e70 | A loss after the seal | Only adds a test |
| bd280287, fcdd108e, a48eb6f3 | Three tests that were expected to fail must now pass | Stricter. a48eb6f3 adds one that is expected to fail, with a line in the README. |
| 6a811ef7, 1b19abbe | The model checker has teams of two, and an invariant on each member's pairs | Stricter. Its scenarios with teams of one stay. |
| 6a811ef7 | "A few" groups that have all nodes are 3, not 7 | As strict. The policy has changed, and a new test has 8 groups in teams. |
| 6a811ef7, 1b19abbe | A task on another node, a task given back, and three lost hosts | As strict. Each scenario stays, and asserts the new rule. |
| b867c259 | A large group has 5 nodes, not 4 | As strict. The policy has changed. |
| 19394216, 116501a1, 25269f03, 7b6a8f64 | Planted bugs follow the code, and five are new | None is dropped. The review did not plant them. |
| b78b47ca | A writer that wakes late must now fail | As strict. The bytes are still compared. |
| b78b47ca, dd319e01, fc317e09 | The simulators learn dates by path, `..`, and views told by their change | As strict, with one more bound on gossip |
| 179bae9a | An outbox is closed three times | Stricter |
| 3a7403cf, ec5bb2c8 | Other samples for tests of several waves, since pairs have shrunk | As strict. The assertions stay. |
| 6b3b96d9 | A plain gVCF reaches its contig's end | As strict. The old one is now refused on purpose. |
| 6ea7af8f | FASTQ files are refused within a sample of kept alignments, not beside it | As strict. The policy has changed. |
| cf68d59c | The rANS test has no empty blocks | As strict. Blocks under 32 bytes are stored raw, and the test now shuffles their order. |
| 98cb4f7a, 691466b0, 524b171a | More cases of logs, placeholders and `/tmp` | Stricter |
| 66a89e54, 2f2249a3 | An alphabet comes and goes with a code | No net change |
| 91f310a0, ddc2316a, 0a44e932, 99ab3c96, e9c6887c, af63c866, aabdd051, 73580877, 46926854 | New signatures, names and helpers | As strict |

No excuse is new, and no test is ignored.

## The engine's side

The review read teams of several, resumed saves, races of errands, the shared last check, recorded deliveries, evidence in place, fragments and linked files. It found no way to lose or double a pair, or to publish an unchecked byte.

| Trial, without faults | Result |
| --- | --- |
| One bit flipped in old evidence with its date kept: 20 places in the last 600 bytes, and one further in | All refused. The sound file was linked. |
| 200 MB with repeated values of up to 800 kB and keys about the 32 KiB limit, on two clusters, with and without a combiner | The serial bytes |
| A Python reducer leaves a large file open, which would now be linked | Refused |

Dealing by group was quadratic in the nodes within one tick, which 43a61dc3 mends. The example `large_leader` has no teams, so nothing measures that dealing at 8,000 hosts.

**A wrong guess** was that a `--reduce` command without `--map` would newly race itself under `--host-path`, since such a job claims no side effects. In one trial it was started twice both before and after the change, and its file was whole.
