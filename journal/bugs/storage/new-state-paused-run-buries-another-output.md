# A paused `--overwrite` deleted another job's output

**Showed.** A run was paused just before it renamed the old output aside. The user moved that away, and another job published there. The first woke, buried the other's output, deleted it, and exited 0.

**Found by.** The check of the promises.

**Cause.** The rename goes by name, and the grave was emptied by whichever list of checksums it had.

**Fix.** A grave gets its marker only once it is seen to hold the old output. Anything else is put back, and the job stops with its work sealed. Only graves with a marker are emptied.
A Python script only displaced such an output, and now puts it back too.

**Test.** `publishing::a_run_that_is_paused_as_it_buries_the_old_output_puts_back_another_jobs`, and its twin in `python/tests/test_overwrite.py`.

**Cost.** One more reading of a list. The other output is away from its name for that moment.
