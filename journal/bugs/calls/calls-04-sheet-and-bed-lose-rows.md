# Slips in a sheet or a BED file dropped rows in silence

**Showed.** A quote that was not closed took all later rows into its cell. A row without its `lane` had its R2 called alone. A BED
file with CR line ends gave one interval, and a byte order mark hid the first line of `--par`.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** The CSV reader ends a cell at the end of the file, short rows were allowed, and BED files were split at LF alone.

**Fix.** A cell of several lines is refused if one of them has the commas of a row. So is a short row of single reads in which
another cell looks like their mates' file. Any other short row either is right or names a file that is not there. BED files lose their mark, are split at CR too, and are inflated as the reads are,
which notices a BGZF file without its end. `**` is refused, and a file that is listed twice by way of a link gets a warning.

**Test.** `each_mistake_is_refused_with_its_line_and_column`, `a_short_row_or_a_note_of_two_lines_is_refused_only_if_reads_may_be_lost`,
`a_file_that_comes_again_through_a_link_is_named` and `a_byte_order_mark_and_any_line_ends_lose_no_line`.

**Cost.** Single reads in a file without a suffix need their trailing commas. A note of several lines may have one comma on each.
