# One schema for a step's tables

## The problem

Each task sent each bucket an Arrow stream, if only an empty one, and Arrow united their types in every bucket. That [changed values](bugs/python/tables-types-guessed-in-each-bucket.md), and [cost tasks times buckets](bugs/python/tables-cost-tasks-times-buckets.md).
The empty pieces had a purpose: one task in 10,000 may have floats where the others have integers, and every bucket must know.

## How the buckets learn the types

Only the last row was built. The other verdicts are by reasoning.

| Option | Verdict |
| --- | --- |
| A step of its own that gathers them | It maps everything twice, or shuffles twice. It also renumbers the steps that 4d26361e has saved |
| Workers leave layouts in a folder, and reducers list it | A layout outlives the input that was mended, and NFS may give two hosts two lists |
| The engine hands all reducers one summary | The cleanest, but a new part of the protocol and the log |
| **A table tells all buckets of its layout, unless its worker has seen the like in a lower task** | Chosen. The lowest task with a sort of column always tells, whoever runs it. So the news is saved and lost with the task's rows |

News is 27 bytes: a digest and the task. The layout itself lies in the state folder under that digest, so it cannot be stale, and a worker reads 50,000 categories once.

The schema is a function of the sorts of column, in the order of their first tasks. Workers differ in what they leave unsaid, but not in that, so the answer does not depend on the cluster. A column's third list of categories is no news, or files with `dtype="category"` would each be.

A worker's lower task may be lost, and give another table the next time. So each piece names its own types, zones and Enums, and a reducer refuses one that no news covers.

What remains is one frame for each bucket from each worker. With as many workers as tasks, that is still tasks times buckets, of 27 bytes.

## The pieces

With a bucket for each task, 1,000 rows make 632 pieces. So it was not enough to leave out the empty ones.

| Option | Verdict |
| --- | --- |
| Fewer buckets, by a sample of the bytes | A further step for every group-by, and a bucket that does not fit if the sampled tasks are small |
| Arrow's batches without a schema | Still about 200 bytes for two columns, by its format. Not built |
| **A finely cut table is laid out row by row, once, and a piece is a slice of that** | Chosen. A piece costs 15 bytes. Tables with nested columns still travel as streams |

Tasks of 1,000 rows, with a development build on two cores of a machine whose load was about 80:

| Tasks | Before | Now |
| --- | --- | --- |
| 1,000 | 20.2 and 21.4 s, 326 MiB | 4.0, 4.1 and 4.8 s, 27 MiB |
| 10,000 | Not run | 35 and 38 s, 338 MiB |

16 tasks of a million rows, whose `reduce` is `len`, in four alternating runs with one program:

| Table | Before, s | Now, s |
| --- | --- | --- |
| Polars, with numbers and text | 2.9, 3.1, 2.7, 2.6 | 3.0, 3.4, 3.0, 2.4 |
| pandas, with a categorical column | 2.5, 2.0, 2.4, 1.5 | 3.2, 3.4, 3.5, 2.8 |

The second pays for sending values in place of codes. Codes would need every task's own categories in every reducer, wherever those differ.

## Wrong guesses

- That a struct's null says enough. pandas reads an interval from its two ends alone, so a missing one became an interval of -2**63. The drawn tables found it, in `reduce` and in the files.
- That a type's name tells types apart. That of pandas' periods lacks the unit.
- That pyarrow can write any Parquet file again. It cannot open Polars' integers of 128 bits, so Polars rewrites its own.
- That numbers beside text are a conflict. They are the chromosomes of `read_csv`, and `pd.concat` joins them, so only such a key is refused.
