# `call` refuses its own CRAM file if two lanes had the same read names

**Showed.** One row's pattern matched two lanes whose reads were each numbered from 1. `--cram` succeeded, but its file was refused as an input: "two primary records for mate 1". 0.2.0 does the same. Illumina's own names differ by lane.

**Found by.** An independent test.

**Cause.** All files of a row are one read group, and `bam/templates` pairs reads by group and name.

**Open.** No fix has been tried. A group for each file would change every such CRAM file, and pairing by the mates' places changes what all BAM inputs are sorted by. Give such lanes a row and a `lane` each.

**Test.** `cram_top_ups::a_cram_of_lanes_whose_reads_have_the_same_names_is_an_input_too` is expected to fail.
