# Merging by codes

Code: `crates/store/src/run/{merge,block,sorter}.rs`, and `Values::next_pair` in `crates/api/src/pairs.rs`.

Figures are nanoseconds for a pair of reads, which is two records. They are from single profiles of 100 Mb at 30x on a crowded machine, and good to about a tenth.

**The problem.** Merging was the engine's largest cost. We had blamed cache misses, but by the annotated profile two thirds of it was the tournament's loop.
Each match compared four words. The compiler had not made a chain of subtractions with borrow of that, but one of flags, with about 30 instructions a level.

| Option | What came of it |
| --- | --- |
| Drain all runs up to a bound, and sort that batch | Not built. On paper it gains most with thousands of runs. But no bound is known to fit in memory, so cursors must be rewound, and keys that are heavy in every run defeat each estimate that we thought of. |
| Keep short keys in the tree, and rebuild it when their window moves | Not built. With text, it moves at each key. |
| **Offset-value codes** | Kept. A match is the minimum and maximum of two words. Codes tie about once for each run and key, and only then are the records looked at. |

| | Before | After |
| --- | --- | --- |
| Merging: codes, and lengths and orders decoded without branches | 140 | 67 |
| The same with `--cram` | 165 | 87 |
| Handing a pair to the job: one dynamic call instead of three, with `--cram` | 63 | 32 to 46 |
| Sorting, with `--cram`: short keys kept only in their entries, and groups sorted just before they are copied | 219 | 210 |

**The sorter hardly gained.** We had guessed that it missed the cache twice for each entry, and it did. But half of its copying loop waits at the prefetches themselves,
so the limit is how many misses a core can have under way.

**So a record now lies in one place,** with its entry before its value, and takes 50 bytes instead of 69. By `cargo run --release --example runs`, in nanoseconds a record, in two alternating rounds:

| Runs, records each, bytes a value | Sort: at first | entries apart | in one place | Merge: at first | now |
| --- | --- | --- | --- | --- | --- |
| 100, 300,000, 14 | 172, 95 | 156, 162 | 65, 59 | 55, 73 | 32, 29 |
| 60, 170,000, 55 | 108, 78 | 141, 83 | 66, 62 | 39, 42 | 21, 19 |
| 2,000, 5,000, 14 | 72, 62 | 58, 52 | 55, 49 | 92, 72 | 40, 39 |

We feared that text would tie too often. Counting 24 million words of uneven frequency with `stream` took 10.9 and 10.7 s of user time before, and 10.4 and 9.6 after.

Before that last step, the engine's own functions took about 270 by default, and 440 with `--cram`. Its share of `memcpy` and of page faults is an estimate: another 100 and 200.
