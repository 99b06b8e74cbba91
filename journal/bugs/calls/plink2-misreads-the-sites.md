# plink2 misread or refused the sites

**Showed.** It took a zebrafish's autosome 24 for Y. It refused a shard for the ID of one deletion of 17 kb. After the guide's `bcftools annotate`, 30 of 32 variants had another allele's genotypes.

**Found by.** An independent test.

**Cause.** The sites had no `##chrSet`, and an ID had both alleles in full. `bcftools annotate -a VCF` writes the matched records of a position first, and the guide's test had one allele at each.

**Fix.** `vcf/sites.rs` writes that line, and shortens such an ID. The guide annotates from a table, and compares the IDs before plink2.

**Test.** `gvcf_input::plink2_reads_a_fishs_autosomes_and_an_allele_of_any_length`, and `analysis::annotation_leaves_each_allele_of_a_position_its_own_genotypes`.

**Cost.** None.

**What the first fix missed.** bcftools drops a header line that has keys without values, as plink2's `X,Y,XY,M` are. So an independent test got autosome 23 taken for X again after the guide's annotation. The names now stand in a quoted value, which bcftools keeps, and plink2 finds them there since it cuts the line at every comma. The first test also reads a copy that bcftools has written.
