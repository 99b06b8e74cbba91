# Under `--reuse`, a new row hides that a pattern has lost files

**Showed.** A file of `run1/*.fq` was deleted, and a row for `run2/*.fq` added. The sample was called from 300 reads where its evidence had 3,200, with status 0.

**Found by.** A tester of `call`.

**Cause.** The files were compared only if all of the sample's rows were as before.

**Fix.** The inventory also keeps each file's pattern and path, as the sheet spelt them. Before a sample is aligned again, each pattern that it still has must have
all its old files, changed or not. Other rows may come and go. A pattern [with other wildcards](new-call-reuse-forgets-a-spelling.md) is a new one, which is the documented way to do without
the files. The spelling is that of the last run that found all of the sample's files. At first it was that of the run that aligned them, so a move brought the bug back.

**Test.** `reuse::other_rows_do_not_hide_that_a_pattern_has_lost_files`, and `other_rows_do_not_hide_a_loss_from_a_pattern_that_was_respelt_at_the_last_reuse`.

**Cost.** The evidence has format 3, with 32 bytes for each file where it had 16. A sample whose rows have changed has 12 KiB of each file read once more.
So has one that is reused under another spelling, whose item then holds its inventory.
