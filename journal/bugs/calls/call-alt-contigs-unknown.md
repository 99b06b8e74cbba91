# Variants vanished under ALT contigs that logstep did not know

**Showed.** Under a contig named `HSCHR6_MHC_COX_CTG1`, 8 of 29 SNPs passed, with no warning. The same went for GENCODE's titles, and for any `.alt` file given to the Nextflow module. Evidence made without a mask was reused with one.

**Found by.** Three independent tests of 0.2.0.

**Cause.** Only Ensembl's older names were known. A list overruled the names even where it lacked a contig. The module copied only the FASTA file. The provenance did not say which contigs were known by name.

**Fix.** The newer names and titles are known, and count beside a list, unless that is empty (`index/roles`). The module copies the list.
The provenance has the set wherever it is not what 0.2.0 would have taken, so that release's evidence is refused just where it is wrong. The titles were rebuilt from public reports: the real files were not at hand.

**Test.** `references::ensembls_and_gencodes_alt_contigs_cost_no_calls_even_if_a_list_lacks_them`, and `examples::the_nextflow_modules_scripts_work_and_a_second_attempt_finds_the_firsts_result`.

**Cost.** With an older index, the planner reads the reference's titles until `logstep index` is run again. Evidence that 0.2.0 made with a list that named no contig, and warned of, cannot be told from that made without a list.
