# An unfinished job deleted a sample's only CRAM

**Showed.** The FASTQ of a finished sample was archived. Then either `STATE/runs` was deleted, or the sample's delivered folder was. `--overwrite` deleted the sound CRAM in the state folder, and kept nothing.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** A repair forgot the sample, so no guard saw it. And a sample that had once been delivered counted as having a copy.

**Fix.** Before a repair forgets a group that has lost an input, the leader keeps its files as `OUT.replaced-*` (`committer/last_copies`). Delivered samples are kept like any other.

**Test.** `superseded::a_repair_keeps_what_is_left_of_a_sample_whose_reads_are_gone`, and the test after it.

**Cost.** A repair looks at each input of the samples that it undoes, and may keep two folders for one. Reads that are archived after the repair, and before the sample is done again, are not covered: `status` then no longer shows it as done.
