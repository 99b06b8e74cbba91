# `pin` took the old batch beside a correction under another name

**Showed.** A's reads proved to be another's, and the right ones were called under the name X and archived. Given both folders, `pin` took A's old evidence, and only mentioned X.

**Found by.** An independent test, at 460e999b.

**Cause.** The same rows may also be a path that has been used again, so `pin` let it pass.

**Fix.** Where no file is left to tell, it refuses until the column `was` says whose evidence is meant. The other sample does not count if it is in a sheet too, has the same reads, or is the older by the date of its folder's `checksums.tsv`. A first try without those exceptions refused a renamed sample, and a new patient in an old folder. The reads' own change times do not tell, since a swap of folders keeps them. After a copy that gives the old batch a later date, `pin` only mentions the other.

**Test.** `superseded::a_correction_under_another_name_or_patient_is_not_passed_over`.

**Cost.** A sample whose path has since been used for somebody who is left out needs its name under `was`.
