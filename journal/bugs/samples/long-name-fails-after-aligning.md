# A name that was too long for its files failed after the work

**Showed.** Under `--gvcf`, a sample's name of 245 letters was refused only once that sample was aligned, as a reducer's failure.

**Found by.** An independent test.

**Cause.** Its index needs 13 bytes more, and a file's name was checked only as the file was made.

**Fix.** Planning refuses a name of over 242 bytes under `--gvcf`, and of over 245 under `--cram` or `--each`.

**Test.** `large_inputs::a_name_that_is_too_long_for_its_files_is_refused_before_any_work`, which also calls the longest names that fit.

**Cost.** None. Such a job could never end.
