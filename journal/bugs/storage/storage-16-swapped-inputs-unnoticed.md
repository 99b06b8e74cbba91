# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A file's version was its size and its date.

**First fix.** Each version got a checksum of the file's first, middle and last 4 KiB. `stream` and shared files also got one sum for each phase, and lanes a hash of every 4 MiB
in their evidence, from a second reading. Where none of those could tell, a new change time counted as an edit until the user said otherwise, with a `mkdir`. An earlier rule, which let a
new mode or inode explain a new change time, had missed two of three hidden edits. That stopped jobs for a `chmod`, read each lane up to three times, took 240 million requests to list
ten million pairs, and still missed an edit in the rerun of a `--reuse`.

**Fix.** [Receipts](../../receipts.md): every task takes a checksum of what it reads, and that decides. The task that loads a sample's evidence hands in the receipts of its lanes, so a rerun
or a resume of a `--reuse` checks those too.

On a mount that makes up change times, an edit in place that keeps the date moves no stamp. The scripts and tables that tasks have read are always read again, up to 1 GiB or 4,096 files (`two_versions::an_edit_of_a_table_is_noticed_without_true_change_times`).
An input is if it lies on FAT, 9p or a FUSE mount that is not known to be sound, and its change time is no later than its date (`io/linux/gateways`, tested in `gateways.rs`). There, a job that has been resumed reads its saved inputs once more, and so does each rerun, unless `--trust-dates` is given.
A probe was not chosen, since it must write beside the inputs.

A write through a memory map moves a file's times only if its page is clean. So each input, shared file and file that a task reads is written back as it is opened (`OpenFile::write_back`), and the next such write shows.
That is one local call if nothing is dirty, and otherwise a wait for the disk. tmpfs writes nothing back, so an input there is read again before the output is made, and at each resume.

**Mended since.** A sample of over 1 GiB is compared by the task that loads its evidence. On a host that lacked the lanes' mount that passed, since they may have been archived.
Putting the number of touched files in the listing's item was tried. It stopped the wrong answer on three hosts. But a
`chmod` of the lanes, or archiving them after one, then changed the item, and the rerun was refused as a changed job.
The cause was a false premise of [frozen names](../../frozen-names.md): that a named file which is missing gives an error. Where evidence may stand for it, it does not. So such files are now part of each host's look,
as a pattern's are, and a host that lacks them stays out. That costs a `stat` for each file and look, with `--reuse` or `--overwrite` only.
The old test moved the lane away on its only host, which is just what archiving does, so no system could pass it. Its successor has three hosts, of which one lacks the mount.

Up to 4 GiB are read as part of planning, and the first host was excluded if another with the input in its cache planned far sooner. A planner that has had to read saved input again now blames nobody that it overtakes.

**Test.** `edits.rs` among the process tests, the last tests of `large_files.rs` and `reuse.rs`, and `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` with
the tests after it in `views.rs`. `dates::an_edit_through_a_memory_map_that_was_dirty_already_is_noticed` and `edits::a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded`.

**Cost.** See [receipts](../../receipts.md#what-it-costs).
