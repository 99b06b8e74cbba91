# Another patient with the same sample name got the first one's genotypes

**Closed** by [pinned sheets](../../pinned-sheets.md): rows whose files are gone are refused, and the test that was expected to fail now passes. The rest of this page is as it was before that.

**Showed.** Two runs each had a sample `S1` in `fastq/`. The second's reads had not come, and it took the first's evidence.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** The patient was compared only if the sample's name differed.

**Fix.** The manifest always has the patient, and another one makes [a stranger](reuse-path-used-again.md). A resume holds its patients against the saved plan's in the same way.

Evidence of 0.1.0 and 0.2.0 does not say whose it was, and a later independent test showed the bug with it. A reused output of 0.2.0 is now held against its plan in `OUT.state`, which does.

**Open** for the rest of that evidence: an output of 0.2.0 without that state folder, its delivered folders, and all of 0.1.0, whose plans this build does not decode. Nothing else there names a patient.
To take all such evidence for a stranger's would refuse every archived campaign at the upgrade. And the way on would be `--assume-unchanged` for all reads, which lets any sample take another's evidence. That was not built.

**Test.** `superseded::another_patients_sample_of_the_same_name_takes_no_evidence`, and its namesake in `from_0_2_0`. The one after that is expected to fail.

**Cost.** Correcting a patient after archiving takes `--assume-unchanged`. Each planning host reads the plan of each reused output of 0.2.0.
