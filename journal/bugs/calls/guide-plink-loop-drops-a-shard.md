# The guide's plink2 loop lost a shard

**Showed.** plink2 refused a shard with a variant on a scaffold, and the loop ended with status 0.

**Found by.** An independent test.

**Cause.** It lacked `--allow-extra-chr`, and ignored failures.

**Fix.** It has that and `--split-par`, and stops at a failure. It skips a VCF without records, which plink2 refuses. The new test found that.

**Test.** `the_guide_leads_through_two_releases_and_a_withdrawal`.

**Cost.** None.
