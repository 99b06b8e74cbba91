# Rows of genes, and unique sequence between arrays, were given up as satellite

**Showed.** In a row of 16 genes of 6 kb, 2% apart, 65 to 149 of 192 SNPs had no record. In 8 kb between two arrays, none of 15 had.

**Found by.** An independent test.

**Cause.** A seed counted as satellite if its places lay close together, however long the unit. And a tile between repetitive ones needed only 3 such seeds of 16.

**Fix.** The bases at a seed must also recur within 360 bases, and a tile with a kilobase that does not is called (`fast/arrays.rs`). [The figures](../../filters-that-cost-calls.md#satellite).

**Test.** `a_row_of_genes_is_called` and `a_short_array_is_called_and_so_is_unique_sequence_within_a_long_one`.

**Cost.** Arrays of long units get the full search again. Each tile of an array takes longer to judge, once a node.
