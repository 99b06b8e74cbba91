# Another patient with the same sample name got the first one's genotypes

**Showed.** Two runs each had a sample `S1` in `fastq/`. The second's reads had not come, and it took the first's evidence.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** The patient was compared only if the sample's name differed.

**Fix.** The manifest always has the patient, and another one makes [a stranger](reuse-path-used-again.md). A resume holds its patients against the saved plan's in the same way.

**Test.** `superseded::another_patients_sample_of_the_same_name_takes_no_evidence`.

**Cost.** Correcting a patient after archiving takes `--assume-unchanged`. Evidence of 0.2.0 does not say whose it was.
