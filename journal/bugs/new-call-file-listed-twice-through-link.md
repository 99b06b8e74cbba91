# A file that is listed twice by way of a link may pass unnoticed

**Showed.** Two rows of a sample had patterns in `reads/` and in a link to it. Every read counted twice in `qc.tsv`, and no line named
the files. The copies were marked as duplicates, so the calls change only under `--keep-duplicates`.

**Cause.** Paths are compared as text. The files of each pattern are found apart from all others, on any node.

**Open.** Within one pattern, or one sample's plain rows, files that share a size and a time are compared by their inodes, and get a warning.
It is no refusal, since a rehearsal is made of such links on purpose. Across patterns, the inodes would have to meet on one node, and
hosts need not agree on them. Names and stamps do meet there, but a link may have any name.

**Test.** `a_file_that_comes_again_through_a_link_is_named`. What is left: `a_file_that_two_patterns_reach_by_way_of_a_link_is_named`,
which is expected to fail.

**Cost.** One `stat` for each file that shares its size and time with another.
