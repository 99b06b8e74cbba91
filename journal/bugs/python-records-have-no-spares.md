# One damaged record of a Python job bars all its saved steps

**Showed.** With three bytes cut from `runs/id`, or from a file in `inputs`, the resume said to remove the state folder. Bytes that were changed within such a file passed for a changed input.

**Found by.** An independent test of the log's spare copies.

**Cause.** The script's own records have neither a checksum nor a spare.

**Open.** No fix has been tried. `remember`, `revise` and `recall` in `_storage` are the only places that would need one.

**Test.** Expected to fail: `test_a_damaged_record_of_the_scripts_bars_no_step` in `python/tests/test_whole_job.py`.

**Cost.** None.
