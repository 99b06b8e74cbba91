# Tables as a unit

A trial of d638dbd3 against Dask, Spark and Ray found that a group-by took 12 lines to Dask's 3, and led it by only 1.4x. Each script had to make its own buckets, a join its own tags, and a sort its own splitters.
The guide told people to put arrays in their values, but a value over 64 KiB went through shared storage. So its own advice turned off the shuffle in memory.

## Decisions

None of the losing options below was built. Their verdicts are by reasoning, unless they have a figure.

| Question | Chosen | And not |
| --- | --- | --- |
| Who cuts rows into buckets | The worker, with NumPy and Arrow. For 1.25 million rows, hashing, ordering, gathering and packing took 12, 18, 22 and 13 ms, beside 43 ms for Polars to read them | Rust in the node, as the trial proposed. It would need Arrow's crates, and every table would cross the socket before it was cut. A pair for each row had cost 250 ns, or 310 ms here |
| The hash | Our own, of the value as a float, as nanoseconds or as bytes | The library's. Polars' may change with its version, and the two sides of a join often differ in type: pandas makes floats of integers as soon as one is missing |
| How many buckets | One for each task, from 64 to 16,384 | By the files' sizes, since a task need not be a file. Nor by the cluster, or the output would depend on that |
| A bucket without rows of one input | Every task sends every bucket a piece, if only an empty one. So all buckets have the same columns and types | Passing `None`, which every join would have to test for |
| Splitters and hot keys | A step of its own samples one task in eight. It is saved, so a resume has the same buckets | The engine's sketches, which depend on the cluster. Mapping in the script, which would start Polars' threads before the fork |
| Comparing rows with splitters | Column by column, by their ranks among the splitters' values | A prefix of the first column, which puts a whole chromosome in one bucket |
| Large values | The node cuts them into pairs of 64 KiB, and streams those to the reducing worker | Larger blocks in the router and the merge, which hold one from every sender. So this is Python's alone, and `stream` and Rust jobs are as they were |
| The output's copy | Tasks' files of 256 KiB or more are linked, if a copy would have the same access and only the owner may write them | Linking all. Whoever may write in the output could then change the pickles that a resume loads |
| A notebook's cell that is run again | It does the job again, if its text is the same and it has finished that job in this session | Reusing the steps. Another cell may have changed a package's setting |

## Measured

`bench/rivals/table_jobs.py` at its large size, on two cores of a machine whose load was 60 to 90, with a development build. All engines gave the same answers. The runs alternated, and the rivals ran only twice.
Ray was not run, nor the small size, nor 32 cores. **Every target for time is missed.**

| Job | logstep, s | Rival, s | Lead, by the middles | At d638dbd3, in the trial | Target |
| --- | --- | --- | --- | --- | --- |
| Group-by, 20 million rows | 7.3, 4.9, 5.4 | Dask 16.1, 11.8 | 2.6 | 1.4 | 3 |
| Join, with 4 million | 8.7, 7.2, 6.5 | Dask 10.8, 12.0 | 1.6 | 1.1 to 1.8 | 2.5 |
| Sort, 500 MB | 7.1, 7.6, 4.6 | Spark 10.4, 13.4 | 1.7 | 1.9 | 4 |
| Rechunk, 518 MB | 4.7, 4.6, 4.3 | Dask 3.7, 3.9 | 0.8 | 0.8 | 1.3 |

So the sort is shorter to write, and no faster. The trial's scripts wrote their results straight into a folder, unsynced, whereas these are committed and read back.

The rechunk does not use tables, and so shows what the large values gain alone. Before them, it took 5.0, 4.5 and 4.7 s on a local disk. The modelled file server counted:

| | MB read | MB written | Over the least | Requests |
| --- | --- | --- | --- | --- |
| Before | 2,075 | 1,038 | 3.0 | 19,482 |
| After | 1,556 | 519 | 2.0 | 15,470 |

## Where the time still goes

- **The input is read three times** if its files have up to 64 MiB and `tasks` does not name them: by the task, for the watcher's checksum, and as the step ends. The target of 1.05 needs both of those gone. A budget for each node would make it depend on the cluster whether a rewritten file is refused, so nothing was changed.
- **A reducer's file is written twice,** in its folder and in the step's. One sort took 0.6 s for the sample, 1.7 s to map, 1.5 s to reduce, 0.5 s to start and wait, and 0.5 s to publish, most of that in checking the output again.
- **Fresh pages.** In a profile before the output was linked, Linux had 75% of the sort's samples: a third of those idle, and a quarter clearing pages. Polars had 13% of the group-by's, and logstep's own program 3%.

## Wrong guesses

- Arrow's `to_numpy` and `take` import pandas in each worker, if that is installed. Numbers now go by their buffers.
- Hashing a whole column at once took 77 ms, for the fresh arrays. In blocks of 32,768 rows it takes 12.
- The first version cut any hot range of keys into parts by task, though only those of one key then ascend. It takes several inputs to meet that, and `test_buckets.py` now checks it.
