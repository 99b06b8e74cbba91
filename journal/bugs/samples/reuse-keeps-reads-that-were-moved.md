# A sample kept the genotypes of reads that had been moved to another patient

**Closed** by [pinned sheets](../../pinned-sheets.md): rows whose files are gone are refused, and the test that was expected to fail now passes. The rest of this page is as it was before that.

**Showed.** All of A's reads turned out to be B's, and were moved to B's folder. A's own had not come. Under `--reuse` or `--overwrite`, A counted as archived and had B's genotypes, with status 0 and a warning.

**Found by.** An independent test of the operator's tools.

**Cause.** A whole sample under two patients [only gets a warning](../calls/call-one-lane-under-two-patients.md), since rehearsals are made so with links.

**Fix.** It is refused if one patient's path is the file's only name, and the other's leads nowhere (`campaign/joint/shared_lanes`). A move leaves that, and links into a store of reads do not.

**Open.** It still only gets the warning if the moved reads have been archived too, were links themselves, or went to another file system. The evidence is then just that of a rehearsal or of a copy. To refuse those too was not tried.

**Test.** `choice_of_evidence::a_sample_whose_reads_were_moved_to_another_patient_does_not_keep_their_genotypes` and the two after it, of which the last is expected to fail.

**Cost.** Two looks for each file that two patients share. The refusal comes at the job's end. A rehearsal that links whole folders, or removes all names of a file but one, is refused too.
