# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Cause.** A file's version was its size and its date.

**Fix.** The version also has a checksum of the file's first, middle and last 4 KiB, which survives `chmod` and `cp -p`.
`stream` takes it of every input, and every job of its shared files. `call` takes it in a source of up to 64 lanes, and
otherwise of lanes that have the size and date of another in their source. A change elsewhere in a plain file, or a swap
between two large sources, is still missed: see `crates/cli/tests/processes/known_issues/inputs.rs`. Sources are listed
apart, so catching that swap would take opening each of ten million lanes, on up to three hosts, at every launch.

**Test.** `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` and
`so_is_a_lane_with_other_content` in `crates/cli/tests/processes/views.rs`.

**Cost.** An open and three small reads for each such file, whenever it is planned or listed. That is every lane of a
campaign whose lanes all have one size and date (`rehearsal.rs`: 234,000 requests for 103,200 lanes, where 27,000 do
otherwise). An item has one more field.
