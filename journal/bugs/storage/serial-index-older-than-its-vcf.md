# `--serial` wrote the cohort's index before its VCF

**Showed.** `the_index_finds_a_deletion_from_the_far_side_of_a_bin` failed once, in a full run beside eight builds. bcftools gave the right records, and warned that the index was older than the data.

**Found by.** That run, of f27e194a, which had passed twice before.

**Cause.** The cohort's VCF is now made like a shard, once its header is known. The serial run wrote shards after the job's small files, and so after their indexes. htslib compares whole seconds,
so it took a slow `fsync` or bad luck to show. A cluster's run sets these dates itself, and was right.

**Fix.** The small files are written last.

**Test.** `no_index_is_older_than_its_data` compares the dates to the nanosecond. It fails without the fix.
