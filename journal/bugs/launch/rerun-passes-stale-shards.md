# A rerun passes an output with shards of an earlier one

**Showed.** A restore from an `rsync` mirror put back two shards with a withdrawn patient, which `cohort/*.vcf.gz` takes in. The rerun exited 0.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** Only listed names were looked at.

**Fix.** An extra file with the folder and extension of listed ones, or named as a part, is refused. Other files of the user's may stay.

**Test.** `choice_of_evidence::a_rerun_refuses_a_shard_of_an_earlier_output_but_no_file_of_the_users`.

**Cost.** One host lists the output's folders.
