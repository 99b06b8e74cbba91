# With two mitochondria, variants were called twice

**Showed.** In a model of UCSC's hg19, which has `chrM` and `chrMT`, 23 SNPs gave 46 records. Most were filtered, and the rest diploid.

**Found by.** An independent test of 0.2.0.

**Cause.** Only the first contig of each role was taken.

**Fix.** A second is refused, unless the list of ALT contigs has it. Masking one by ourselves would guess at the coordinates that the user wants.

**Test.** `references::a_second_mitochondrion_is_refused_until_one_is_listed_as_an_alt_contig`.

**Cost.** Users of such a reference must write one line.
