# Long duplications were filtered however deep the pile

**Showed.** All 30 homozygous tandem duplications of 200 to 250 bases were `Imprecise` at 300x. 0.1.0 passed them.

**Found by.** A rerun of an earlier review's script on 0.2.0.

**Cause.** No read spans such an allele, and letting it pass would let a triplication pass for it.

**Fix.** From 150x, a duplication passes if too few reads begin within it for one more copy. A homozygote must also have too few fragments across it for a chromosome with a single copy (`haplotype/dosage.rs`).
We first counted the junction's reads, but only half to four fifths of those are seen, by the lengths of the read and the copy. At 30x the counts prove nothing, and such alleles stay filtered, as the guide says.

**Test.** `haplotypes::in_a_deep_pile_of_pairs_a_duplication_passes_and_a_triplication_does_not_pass_for_it`.

**Cost.** By the model, about one triplication in a hundred would pass as a duplication.
