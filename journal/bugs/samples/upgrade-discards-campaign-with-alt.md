# An upgrade discarded a campaign of 0.2.0 whose reference has Ensembl's ALT contigs

**Showed.** The unchanged command, with a workflow's `--overwrite`, discarded every task.

**Found by.** An independent test of the operator's tools.

**Cause.** Those contigs are a new input of the plan. Only 0.1.0's work was guarded against such novelties.

**Fix.** Any other build's finished samples that lack that input are refused by name, with both ways forward (`planning/upgrade.rs`). They cannot be kept, since they lack variants there.

**Test.** `upgrades::from_0_2_0::a_campaign_whose_alt_contig_it_overlooked_is_refused_by_name_and_not_discarded`.

**Cost.** None.
