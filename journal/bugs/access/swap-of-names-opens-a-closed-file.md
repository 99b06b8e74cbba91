# A swap of two names opens a file that the user had closed

**Showed.** `A.cram` had mode 600. The names A and B were swapped with `--overwrite`, and without `--deliver`. Anybody could then read those reads as `B.cram`. 0.2.0 does the same.

**Found by.** An independent test of the operator's tools.

**Cause.** `output/access` held a file against the old one of its name, and against those whose names are gone. A swap leaves none of the latter, and only a job that delivers knew former names.

**Fix.** Before the rename, the job compares the two outputs' manifests (`archive/renamed`). A sample's files are narrowed to those of any other name that had its rows, its input files, or a copy of the largest.
That is part of the one change that a file gets, since a default ACL would undo an earlier one, and a second publisher a later one. A hard link to a file that is published elsewhere keeps that file's access.

**Test.** `last_copy::a_closed_file_stays_closed_when_two_names_are_swapped`.

**Cost.** The publisher of an `--overwrite` reads both manifests, and the checksums of the changed samples' inputs. After a swap, both samples' files are closed.
