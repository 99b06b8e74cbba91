# A call that NFS repeats failed the job on every host

**Showed.** One repeated `mkdir` of a staging folder gave "File exists", and ended three hosts.

**Found by** an independent test.

**Cause.** NFS sends a request again if its reply is lost. Seven places allowed for that, each in its own words, and others did not.

**Fix.** `store::storage` has `ensure_dir` and `rename`, and those copies are gone. A test that repeats every call found more: a delivery's trash folder, the trial rename of planning, a launcher's rendezvous,
and a rerun's rounds, where no host believed that it had made the round's folder. A round is now claimed by creating a file, which NFS does exactly once.
`logstep index` and `simulate` use that `rename` too.

**Test.** `outside_faults::a_campaign_is_delivered_and_replaced_though_nfs_repeats_every_call`, and the two after it.

**Cost.** One more call for each host in a rerun.
