# `--ped` misread a `.psam` file without families

**Showed.** In PLINK 2's `#IID PAT MAT SEX`, the father was taken for the person, and the mother for his parent. So the child was not checked, and the father was checked against his partner.

**Found by.** An independent test of the clients, as a suspicion.

**Cause.** The header was skipped as a comment, and the columns were taken by their places.

**Fix.** A header that starts with `#IID`, or has `SID` before the parents, is refused. The message says how to convert the file.

**Test.** The unit test in `study/pedigree.rs`.

**Cost.** None.
