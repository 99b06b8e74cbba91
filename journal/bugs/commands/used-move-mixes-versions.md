# A moved project resumed with another tool, or lost its work

**Showed.** After `mv`, tasks ran the site's tool for the project's, or missed a table, with status 0. A job of 1,000 small files was refused instead, and `--overwrite` began again.

**Found by.** An independent test.

**Cause.** The resume dropped the old paths from the table, though frozen variables and the command still led there. Batches of small files were known by a hash of their full paths.

**Fix.** Old paths stay as former versions. A variable that differs only by the move takes its new value. A batch stands if its files are the same after the move, which also keeps the work of earlier releases.

**Test.** The three tests of moves in `ordinary_use` and `two_versions`, and one in `test_used.py`.

**Cost.** One more entry for each moved path.
