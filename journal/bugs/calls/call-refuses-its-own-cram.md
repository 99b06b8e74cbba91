# `call` refuses its own CRAM file if two lanes had the same read names

**Showed.** One row's pattern matched two lanes whose reads were each numbered from 1. `--cram` succeeded, but its file was refused as an input: "two primary records for mate 1". 0.2.0 does the same. Illumina's own names differ by lane.

**Found by.** An independent test.

**Cause.** All files of a row are one read group, and `bam/templates` pairs reads by group and name.

**Fix.** In a file that logstep has written and samtools has at most copied or sorted, mates must also agree on where they lie, or be linked within a CRAM slice. Pairs that still have the same name and place, as unmapped ones do, are paired in their order.

A read group for each file would have changed every such CRAM file, and mended none that exists. To pair all files by place would part the mates that a clipper has moved without telling the other.

**Test.** `cram_top_ups::a_cram_of_lanes_whose_reads_have_the_same_names_is_an_input_too`.

**Cost.** If something that leaves no `@PG` line has repeated such a file's reads, that is no longer refused. They count as duplicates.
