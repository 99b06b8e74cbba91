# `--overwrite` stops at a damaged file of the old output

**Showed.** Two bytes of a CRAM file in a finished output were changed, and a sample was added. `--overwrite` failed, naming the file, on every run until it was deleted. 74314151 aligned everybody again, and made a sound output.

**Found by.** The independent check of samples as saved work.

**Cause.** `--overwrite` now takes unchanged samples from the old output. A file that is gone or cut short is seen as the job is planned. Damage within one is seen only as it is taken.

**Fix.** The hosts that list a sample read its old files first, if they are under 16 MiB or suspect. A task that meets damage marks its sample as suspect, in the state's scratch folder.
The mark only asks for that reading, so no single host's word costs an alignment, and a file that is restored is reused.

**Test.** `overwrite_aligns_a_sample_again_whose_old_cram_file_or_evidence_is_damaged` and `a_large_damaged_file_of_the_old_output_is_named_and_its_sample_aligned_by_the_next_run`, in `sheet_edits`.

**Cost.** A large damaged file still fails one launch, and the same command then succeeds. To find it beforehand, two more hosts would have to read every CRAM file, in each launch.
`--serial` keeps no state, so there the file must be deleted, as the message says.
