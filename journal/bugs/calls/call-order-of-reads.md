# Calls depended on the order of the reads

**Showed.** After lanes were moved so that their paths sorted otherwise, `--reuse` differed from a run from scratch. So did a sorted BAM from its FASTQ, in 2 genotypes of 1,000 at 6x.

**Found by.** An independent check, with seed 7100912.

**Cause.** Of equally good duplicates the first to arrive was kept, and thinning dealt its tickets in that order. A task learnt its insert size, its sensitivity and its trust in improper pairs from its first reads. A read's name broke the aligner's ties.

**Fix.** [Each now follows from the reads' contents](../../order-of-reads.md).

**Test.** `order::neither_the_order_of_reads_nor_their_names_nor_their_lanes_change_any_result`.

**Cost.** A byte more for each read in the shuffle, and [some time](../../order-of-reads.md#costs).
