# A resume dropped the lanes of a folder that had vanished

**Showed.** The job failed for a file in a folder that every host had lost. The same command then exited 0 without those
lanes.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** A new listing was compared with the old only where tasks were saved.

**Fix.** The ledger keeps its listings even with nothing saved. A file that was listed and is gone is named and refused,
as long as the source is described as it was. The same holds for a plan's own inputs, under the same options
(`launch/vanished`). `--overwrite` goes on, and names the file.

**Test.** `a_lane_that_was_listed_and_has_vanished_is_refused_unless_it_is_to_be_overwritten` and
`so_is_a_file_of_a_folder` in `crates/cli/tests/processes/views.rs`.

**Cost.** Deleting a bad lane now takes `--overwrite`, which does that lane's source again. A node holds eight bytes for
each file of a source that it lists again.
