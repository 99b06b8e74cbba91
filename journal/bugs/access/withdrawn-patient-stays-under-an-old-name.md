# A withdrawn patient stayed in a release under an old name

**Showed.** A release corrected a patient's name, and the patient later withdrew under the right one. `logstep pin` was given the batch's sheet beside the release's. It said that the sample was left out, and pinned it under the old name.

**Found by.** An independent test.

**Cause.** `--without` dropped rows by their names, before the sheets were held against each other.

**Fix.** `pin` refuses to keep a sample that has the reads of one that another sheet has as a withdrawn patient's. They are brought together by an id, a name, the paths of any one row or the checksum of any one file of 4 KiB or more, and the files' checksums decide. It does not choose, since the other sheet may have mended a mix-up.

**Test.** In `pinning`: `a_withdrawn_patient_does_not_stay_under_the_name_that_another_sheet_has`, and the two after it.

**Cost.** Under `--without`, each sample's list of checksums is read. At first only the digest of all rows brought samples together, and a second test showed that one further row escaped that. If only a sheet with the old name is given, the new name matches nobody, which was an error already. Reads that have been moved, topped up and renamed without `was` are not recognised until they have been called under the new name.
