# One failed look at a folder ended an `--overwrite`

**Showed.** One `ESTALE` from a `stat` ended a host with "File exists", and the other of two hosts then refused to go on alone.

**Found by.** A tester of the promises.

**Cause.** If a folder is there already, Rust's `create_dir_all` looks at it, and takes an error for "no folder".

**Fix.** The one place that calls it looks again, and gives that look's own error, which callers may then outlast.

**Test.** `publishing::one_failed_look_at_a_folder_that_another_host_has_made_does_not_end_an_overwrite`.

**Cost.** None.
