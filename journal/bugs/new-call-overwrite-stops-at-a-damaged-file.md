# `--overwrite` stops at a damaged file of the old output

**Showed.** Two bytes of a CRAM file in a finished output were changed, and a sample was added. `--overwrite` failed, naming the file, on every run until it was deleted. 74314151 aligned everybody again, and made a sound output.

**Found by.** The independent check of samples as saved work.

**Cause.** `--overwrite` now takes unchanged samples from the old output. A file that is gone or cut short is seen as the job is planned. Damage within one is seen only as it is taken.

**Open.** To find it beforehand would read every CRAM file twice. The failed launch could name the sample in its record instead, for the next to align. That is not built.

**Test.** Expected to fail: `sheet_edits::overwrite_aligns_a_sample_again_whose_old_cram_file_is_damaged`.

**Cost.** One failed launch for each damaged file. `logstep verify` names them all at once.
