# One flipped bit in a step's index gave the next step some pairs twice

**Showed.** A number in a saved step's `index.json` changed while the job was stopped. The next step counted 114 pairs of 110, with status 0.

**Found by.** A tester of the Python module.

**Cause.** Each record has a checksum, but the index that says where tasks start was taken on trust, and so were the sizes in `checksums.tsv`.

**Fix.** Both are held against the checksums in that list whenever a result is opened.

**Test.** `test_a_damaged_index_or_list_gives_no_other_pairs` in `python/tests/test_faults.py`.

**Cost.** A CRC in Python over those two files, which was not timed. Such a step [must be removed by hand](../open/new-python-gives-up-between-steps.md), unless the script passes `overwrite=True`.
