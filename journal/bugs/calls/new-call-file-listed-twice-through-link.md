# A file that is listed twice by way of a link may pass unnoticed

**Showed.** Two rows of a sample had patterns in `reads/` and in a link to it. Every read counted twice in `qc.tsv`, and no line named
the files. The copies were marked as duplicates, so the calls change only under `--keep-duplicates`.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Paths are compared as text. The files of each pattern are found apart from all others, on any node.

**Fix.** Each lane's first task sends a hash of its first batch of reads to its sample's reducer, where equal ones meet ([and more](new-call-twin-lanes-in-another-order.md)). The job
names two such files on stderr and in its report, whatever their paths, and copies as well as links. The second copy of each read is
a duplicate, so the calls are those of one copy, though `qc.tsv` and the CRAM file have both. That is allowed, since a rehearsal is made of such links.
Under `--keep-duplicates` the copies changed every record of a real sample, so there the job refuses. Within one pattern, or one sample's plain rows,
inodes give the same warning before any work is done.

The rest is as it should be. The sheet has named those reads twice, `qc.tsv` counts them as the duplicates that they are, and its depth is that of one copy.
`stream` reads a file as often as it is reached, as `cat a a` does: repeating an input may be meant, and to drop it would be the wrong answer.

**Test.** `a_file_that_two_patterns_reach_by_way_of_a_link_never_counts_twice` and `a_file_that_comes_again_through_a_link_is_named`.

**Cost.** The refusal comes only after the sample has been aligned. One more pair for each lane, and one `stat` for each file that shares its size and time with another.
