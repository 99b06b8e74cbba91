# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A file's version was its size and its date.

**First fix.** Each version got a checksum of the file's first, middle and last 4 KiB. `stream` and shared files also got one sum for each phase, and lanes a hash of every 4 MiB
in their evidence, from a second reading. Where none of those could tell, a new change time counted as an edit until the user said otherwise, with a `mkdir`. An earlier rule, which let a
new mode or inode explain a new change time, had missed two of three hidden edits. That stopped jobs for a `chmod`, read each lane up to three times, took 240 million requests to list
ten million pairs, and still missed an edit in the rerun of a `--reuse`.

**Fix.** [Receipts](../receipts.md): every task takes a checksum of what it reads, and that decides. The task that loads a sample's evidence hands in the receipts of its lanes, so a rerun
or a resume of a `--reuse` checks those too.

**Open.** On a mount that makes up change times, an edit in place that keeps the date moves no stamp. Only reading everything, every time, would find it.

A sample of over 1 GiB is compared by the task that loads its evidence. On a host that lacks the lanes' mount that passes, since they may have been archived. A pattern's names are frozen, and
such a host stays out, so this takes lanes that the sheet names one by one. Putting the number of touched files in the listing's item was tried. It stopped the wrong answer on three hosts. But a
`chmod` of the lanes, or archiving them after one, then changed the item, and the rerun was refused as a changed job.

Up to 4 GiB are read as part of planning, which gives no signs of progress. So the first host is excluded, until it passes a trial, if another with the input in its cache plans far sooner.

**Test.** `edits.rs` among the process tests, the last tests of `large_files.rs` and `reuse.rs`, and `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` with
the tests after it in `views.rs`. Expected to fail, in `known_issues::inputs`: `reuse_notices_a_hidden_edit_of_a_large_sample_though_its_lanes_are_hidden_from_its_task`, and
`a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded`.

**Cost.** See [receipts](../receipts.md#what-it-costs).
