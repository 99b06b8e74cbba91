# What a gVCF does not tell, or plink2 cannot be told

**A haplotype in several records.** Each allele is spelt as its reads would be. But a caller that writes a deletion and a SNP of one repeat as two records may have aligned them otherwise than logstep does, and its records then stay.
[Spelling them anew](../../gvcf-meaning.md#how-far-one-spelling-goes) takes their phase, and would split one caller's own cohort.

**`1/1` opposite a deletion in a repeat.** The SNP may lie on one chromosome, or on both with the deletion further along the repeat. The records are the same, so the genotype stays as it is written. `AD` against the depth might tell, and was not tried.

**Our own gVCFs beside a paralogue.** A sure carrier of ordinary depth keeps its variant from `DeepExcessHet` and `DeepImbalance`. A gVCF's `GQ` has no prior, so a homozygote of nine reads is sure there, and not from reads. A block's depth is coarser too.
So such a person's true variant may pass from the gVCFs alone.

**plink2's names.** It knows sex chromosomes only as X and Y, so under `--allow-extra-chr` it counts a man's `NC_000023.11` twice. To rename the contig in the sites would part them from the reference, which annotation needs.
It also has no way to take contigs named 96 to 99 for autosomes, and refuses those. `bcftools annotate --rename-chrs` mends both.
If the reference has one, the sites declare no X, Y or MT, so plink2 refuses those too, even in a shard that has no record on 96 to 99. Declared, they would take just those numbers, and plink2 would misread the contigs without a word.

**Tests.** All of `known_issues::gvcfs`, and `unreliable::a_shallow_homozygote_beside_a_paralogue_fares_alike_from_its_gvcf`.
