# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Cause.** A file's version was its size and its date.

**Open.** Swaps are mended, and edits in part. Every input's version has a checksum of its first, middle and last 4 KiB, which survives `chmod` and
`cp -p`. A listing stores it with a hash of the inode's number and change time, and a later one reads only the lanes where those differ
(`listing/excerpts`). `stream` takes a checksum of all of a file that has up to 1 MiB, or that planning reads anyway: with `--task-lines`, or if it
is compressed. What remains is an edit elsewhere in a lane, a shared file or a large plain file, and any in a lane that [could not be read as it was listed](new-state-unreadable-lane-fails-listing.md). A rule that needs no checksum was built for lanes, and taken out: the same
inode, mode and owner with a new change time counted as an edit. It caught one of three hidden edits, and missed a file that was replaced or had its mode changed too. It refused five of
six harmless things, for which the only way out discards saved work: a `chmod` that changes nothing, `cp -p` onto the file, a move there and back, a hard link that comes and goes, and an extended attribute.
`cp -p` of the same bytes and of edited ones leave the same inode, so only a checksum of all the old bytes tells them apart. Planning cannot read a petabyte for that. Tasks
could record one as they read, and the nodes would then read all saved input again after each `chmod -R`. That has not been built.

**Test.** `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` and the three tests after it, in
`crates/cli/tests/processes/views.rs`. Expected to fail: `known_issues::inputs::an_edit_that_keeps_a_large_files_size_date_and_excerpts_is_refused`.

**Cost.** An open and three small reads of each file, on each host that lists it first. For ten million pairs of files that is 80 million requests and 250 GB
a lister, beside the work, whose petabyte takes a billion reads. `rehearsal.rs` makes 234,000 requests for 103,200 lanes, where 27,000 did. A later launch
opens no lane of a large source. After `chmod -R` or a copy, one launch opens all again, as does each rerun of a finished job, on one host. An item has two more fields.
