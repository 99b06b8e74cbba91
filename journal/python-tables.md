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
| A bucket without rows of one input | Every task sends every bucket a piece, if only an empty one. So all buckets have the same columns and types. That cost tasks times buckets, and [has been replaced](python-table-schemas.md) | Passing `None`, which every join would have to test for |
| Splitters and hot keys | A step of its own samples one task in eight. It is saved, so a resume has the same buckets | The engine's sketches, which depend on the cluster. Mapping in the script, which would start Polars' threads before the fork |
| Comparing rows with splitters | Column by column, by their ranks among the splitters' values | A prefix of the first column, which puts a whole chromosome in one bucket |
| Large values | The node cuts them into records of 64 KiB | Larger blocks in the router and the merge, which hold one from every sender. This was Python's alone at first, and is [now the engine's](#touching-storage-once) |
| The output's copy | Tasks' files of 256 KiB or more are linked, if a copy would have the same access and only the owner may write them | Linking all. Whoever may write in the output could then change the pickles that a resume loads |
| A notebook's cell that is run again | It does the job again, if its text is the same and it has finished that job in this session | Reusing the steps. Another cell may have changed a package's setting |

## Measured at first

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

## Touching storage once

A profile of that version had the rechunk read its input three times, and a reducer's file written twice. Pages being cleared were 35% to 46% of the sort's samples.

| Question | Chosen | And not |
| --- | --- | --- |
| Large values in any job | The collector cuts them into fragments with the pair's own key and place, and the reducer's merge joins them. An id keeps two equal pairs apart where content decides ties | Python's own fragments, which are deleted. They could not serve a chained stage, and `stream` would have needed the same again |
| The input's checksums | A chunk of a Zarr array counts as a file in `tasks` does: beyond 1 MiB it has only its stamp. That also spares the reading as the step ends. Mounts without change times keep the sums | Dropping the sums of all files that the first task does not read, which would refuse a resume for any table that a script makes anew. Summing through a memory map, which would only hide the reading from the modelled server |
| A reducer's files | From 256 KiB on, the node sums, syncs and links the task's own file, unless that has a second name or other permissions than a copy would | A rename, which would break a link to it beside it |
| The script's check of its output | Linked files of a large step that is under an hour old go by their dates, as in [the last check](last-check.md) | Reading all of them on one host |
| The output's pairs | The script still copies them | Linking them, which was built and taken back: [output and step could be changed through each other](bugs/python/new-python-output-linked-to-saved-step.md) |
| Pickling | A large value's pickler notices the script's classes and foreign byte orders itself | Searching the pickle for them. That was 7.5% of the rechunk's samples, and a chance match had the value pickled again |
| pandas' guessed types | Each bucket notes a digest of its types. If those differ, one more step writes the files again with one schema | Types from the input, which say nothing of the columns that `reduce` makes |

At first only pandas' files were held to one schema, and files without a common one were left as they were. A trial found that pandas then reads the folder by its first file's schema, and drops other columns, fields and time zones without a word. So all libraries' files are compared, and those are refused.

The rule for Zarr [has since been replaced](#no-rule-for-zarr), so the rechunk's figures on the modelled server below are of a version that is gone.

These are three alternating runs each, with a new seed and release builds, on two cores of a shared machine whose load was 60 to 75 and whose disk was busy. The answers agreed with the rivals'.
"Before" is the version above. For both, the times now leave out the import of `pyarrow`, about 0.3 s, as they do the rivals' imports. Ray was not run, nor Spark on the tables, since the trial found both slower than Dask there.

| Job | Before, s | Now, s | Rival, s | Lead, by the middles | Target |
| --- | --- | --- | --- | --- | --- |
| Group-by | 3.5, 2.8, 2.9 | 2.8, 2.4, 2.9 | Dask 9.6, 8.9, 8.9 | 3.2, and 3.1 before | 3 |
| Join | 4.0, 4.0, 5.2 | 4.1, 4.2, 4.7 | Dask 8.5, 7.9, 7.2 | 1.9 | 2.5, **missed** |
| Sort | 3.6, 3.9, 3.0 | 4.4, 3.6, 3.1 | Spark 9.0, 7.0, 7.6 | 2.1 | 4, **missed** |
| Rechunk | 3.3, 2.9, 3.1 | 3.0, 2.2, 2.5 | Dask 1.9, 2.5, 3.5 | 1.0 | 1.3, **missed** |
| Rechunk at 250 MB/s | 10.6, once | 6.4, 6.8, 6.9 | Dask 5.6, 4.8, 5.4 | 0.8 | 0.95, **missed** |
| Its MB read and written | 1,556 and 519 | 545 and 519 | 518 and 518 | 1.03 of the least | 1.05 |

So the gain is in storage's traffic, and the tables' times on a local disk have not moved by more than their noise. The changes were not all timed apart:

- **The link** spares the sort 500 MB of writes. With its output in memory, the sort took 2.4, 2.4 and 1.9 s for 2.5, 3.2 and 2.5. On the disk it took 3.2, 2.5 and 3.5 s for 2.8, 3.0 and 2.6. The join gained nothing sure on either.
- **Starting the writeback** as each file is written: 3.2 s against 3.3 for the sort, and 3.5 against 3.6 for the join, by the middles of three. That is within the noise. It stays since the copy had done the same.
- **Placing strings by their first eight bytes** took the search from about 5% of the sort's samples to under 3%.

## No rule for Zarr

That rule served one format, and narrowed a promise: a copy of an array took `trust_dates`. The input had been read three times, and each reading has a general answer.

| Reading | Now |
| --- | --- |
| The watcher's, for the checksum, as a task opens the file | It stays, for any file of up to 64 MiB. It is the one that reaches storage |
| The task's own, a moment later on the same host | The host's page cache serves it. The modelled server has no such cache, and counts it |
| The leader's as the step ends, for mounts whose stamps hide an edit | Only if a second attempt has read the file too, or it has at most 1 MiB. A node lists such a file a second time. One attempt alone cannot disagree with another |

On a FUSE mount with the kernel's cache, 16 tasks that each read a file of 8 MiB asked the server for 128 MiB, in one run. NFS and Lustre were not tried.
The modelled server counts the input twice again, so `bench/python` will miss its target for the traffic, and take longer at 250 MB/s.

## The output's links

A large file of the output is a hard link of the last step's, so to edit it in place changed `result.files`.

| Option | Verdict |
| --- | --- |
| Copy them all | Right, but it writes the output twice, from one host. It is what an unwatched script or a notebook now does |
| Make them read-only | Root and `chmod` get through, and other jobs' outputs may be edited |
| **Part the two before the script writes** | Chosen. The watcher stops that call anyway, and finds the step's file by its inode, so a renamed output counts too |

Anybody else's write moves the file's date. `result.files` and a rerun look at those dates, and then the checksum decides. A path that the script has taken earlier, and reads after such an edit, is not checked again.

## Where the time still goes

- **Fresh pages** are still 42% of the sort's samples: the node's for the pairs, and the page cache's for the output. On this virtual machine the same 500 MB cost the node from 0.2 to 1.3 s, from run to run. Only a node that gave its pairs' pages back as it reduces could spare some.
- **The sample** is a step of its own, with new workers, and takes 0.3 to 0.8 s of a sort or a join.
- **On the server,** a worker computes or waits, and never both. So the rechunk takes about the sum of 4.1 s of transfer and its 2.4 s on a local disk.
- **The output is read once for its sums, and then read back twice.**
- **The libraries' own work** is most of the join. Run alone in one process, its steps took 5.8 s of processor time, of which Polars' reading, joining and writing had 3.8, and cutting and packing the rest. That is one run, on a shared machine.

## Wrong guesses

- That Arrow's allocator costs the workers their fresh pages. With the C library's in its place, the join took 4.7 to 6.3 s against 4.1 to 6.1, and the sort 3.0 to 3.7 against 3.2 to 4.4. Those are four alternating runs each, of a development build on two cores, under a load of 90. It was not kept.
- Arrow's `to_numpy` and `take` import pandas in each worker, if that is installed. Numbers now go by their buffers.
- Polars 2 reads `POLARS_MAX_THREADS` as it is imported, and not on first use, so each worker had a thread for every core. It now reads that again.
- The copy of a reducer's files was 20% of the sort's samples, so the link was to save most of a second. On a busy disk, the wait for the sync took its place.
- Hashing a whole column at once took 77 ms, for the fresh arrays. In blocks of 32,768 rows it takes 12.
- The first version cut any hot range of keys into parts by task, though only those of one key then ascend. It takes several inputs to meet that, and `test_buckets.py` now checks it.
