# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A file's version was its size and its date.

**Fix.** Every input's version has a checksum of its first, middle and last 4 KiB, which survives `chmod` and
`cp -p`. A listing stores it with a hash of the inode's number and change time, and a later one reads only the lanes where those differ
(`listing/excerpts`). `stream` takes a checksum of all of a file that has up to 1 MiB, or that planning reads anyway: with `--task-lines`, or if it
is compressed.

Shared files and `stream`'s large plain files go by the bytes that were really read (`launch/edits`). Each phase's record has the CRC of each shared file as it was loaded, and
one sum of its tasks' checksums, which adds up in the tree. A launch reads a file again only if its inode or change time differs, and then only the tasks of the phases that it is in.
`--overwrite` gives up just the phases whose sums differ.

A tester found more. A plain file was not summed if its task began with a compressed one: now it is. A phase was passed unchecked if one of its inputs had rightly changed, and a damaged old record or a missing
old plan refused the job even under `--overwrite`. Now no old plan is needed, and tasks whose sum is lost or cannot be matched count as edited. One passing error ended the reading: now it is waited out for 30 s.

A `--whole-files` task noted no sum if its mapper opened the file for itself, or stopped early: now the rest is read. A task compared only size and date with the plan's: now it compares the excerpts too, if the inode or the change time differs.

**Open.** An edit elsewhere in a lane, and any in a lane that [could not be read as it was listed](new-state-unreadable-lane-fails-listing.md). In a file that is one gzip stream, a sound edit changes the CRC at its end, and is noticed.
`cp -p` of the same bytes and of edited ones leave the same inode, so only reading all saved input tells them apart. For lanes that is a petabyte after each `chmod -R`, which the planning hosts
cannot do, and handing it to the nodes has not been built. A rule that needs no checksum was built for lanes, and taken out: the same
inode, mode and owner with a new change time counted as an edit. It caught one of three hidden edits, and missed a file that was replaced or had its mode changed too. It refused five of
six harmless things, for which the only way out discards saved work: a `chmod` that changes nothing, `cp -p` onto the file, a move there and back, a hard link that comes and goes, and an extended attribute.

In `stream`, the excerpts alone stand for a file on a mount that makes up inodes and change times, and for one that is replaced while the job runs, so the output may mix both versions until a rerun refuses it.
A task cannot tell more, since nobody has yet read the old bytes of its own stretch. Comparing the sums before the seal would have the leader read all input again after a `chmod`, in a commit that would be taken for stalled. That was not built.

The reading is part of planning, and gives no signs of progress. So the first host is excluded, until it passes a trial, if another with the input in its cache plans far sooner. In the rerun of a finished job, hosts that wait
for a long check begin their own. The answer is right in both.

**Test.** `edits.rs` among the process tests, and `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` with the tests after it in
`views.rs`. Expected to fail, in `known_issues::inputs`: `an_edit_that_keeps_a_lanes_size_date_and_excerpts_is_refused`,
`an_input_that_keeps_its_excerpts_as_it_is_replaced_is_not_mixed_with_the_old_one` and `a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded`.

**Cost.** An open and three small reads of each file, on each host that lists it first. For ten million pairs of files that is 80 million requests and 250 GB
a lister, beside the work, whose petabyte takes a billion reads. `rehearsal.rs` makes 234,000 requests for 103,200 lanes, where 27,000 did. A later launch
opens no lane of a large source. After `chmod -R` or a copy, one launch opens all again, as does each rerun of a finished job, on one host. An item has two more fields.

`stream` hashes its input as it reads it. A phase's record has a set of tasks, a sum and a CRC for each shared file more. After a `chmod` or a copy, each planning host reads the whole log and the saved
input of those files, as it reads all compressed input at every launch. So does each rerun of a finished job. The index of `call` has checksums of its own, and is not read again.
Tasks that cannot be checked after a `chmod` or a copy take `--overwrite`, and are done again: all of them, if the job had finished. A lost record makes all earlier sums unsure.
A `--whole-files` task reads all of its file, even if the mapper wants only a header. After a `chmod`, or on a host that sees other inodes than the planner, each task reads its files' excerpts twice.
