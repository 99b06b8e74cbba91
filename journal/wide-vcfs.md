# Deflating a wide VCF

**The problem.** 100,000 genomes have about 500 million variants, and each is a column of 26 bytes in every sample. That is 13 GB of text for each genome, against 1 GB of evidence.
Putting a column together and deflating it took about 80 ns, so it would have been the largest cost of a release.

Figures are for a column, at the records of 10,000 simulated samples at 30x that have under 100 copies of an allele. The machine was crowded, so times vary by a third, and only rows of one run compare.

| Option | ns | Bytes | Verdict |
| --- | --- | --- | --- |
| libdeflate at level 3 | 63 to 83 | 2.21 | Before |
| At level 1 | 48 to 58 | 2.31 | Little gain |
| Our own search, which hashes the text only at tabs | 37 to 46 | 1.99 | Most of its time went on finding out again which columns are alike |
| **Repeats from the genotyper's classes** | 29 to 33, which includes making the text | 2.05 | Chosen |

A column is copied from the last of its class in the block, or from the last that had the same neighbour, and the repeat grows for as long as the classes agree. Only new columns are searched.
No library takes a list of repeats, so `compressed/src/deflater.rs` codes them. The text must still be made, for the block's CRC.

**Wrong guesses.** We expected 6 ns. Copying, coding, and searching the new columns each take 5 to 10. And one coder does not do for all: for a single patient ours was 12% larger, and hardly faster.
So a block goes to libdeflate unless known repeats are two thirds of it, which leaves it small cohorts and common variants.

**The limit.** A depth has about 5 bits of entropy, but deflate must name a distance, which takes about 12. Only a sparse format, which no VCF reader takes, would be much smaller.
