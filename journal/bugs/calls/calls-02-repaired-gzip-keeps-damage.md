# Slices of a damaged gzip file stayed saved after it was restored

**Showed.** One bit of a sliced file flipped, and the last slice failed at the checksum. The file was restored with its old time.
The same command then called the sound file corrupt, and once `STATE/scratch` was lost it exited 0 with the damaged reads.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** A lane's saved slices were dropped only if its stamp had changed, and its cursors carried the wrong running checksum.

**Fix.** A task that finds its input malformed fails with `Damage`, and the log says which bad tasks did. A resume does their
sequences again whatever their stamps, and if a stamp is the same it also deletes the cursors. Any other failure still costs no
saved work: taking every error of the job for damage broke that promise in the simulator.
The file may also be restored, and the cursors lost, before any task has met the checksum. So each slice emits a hash of the running
checksum at its end less that at its start, and the sample's reducer fails unless these cancel out. It says to touch the files and give `--overwrite`.

**Test.** `no_slice_of_a_damaged_file_survives_a_repair_that_keeps_its_size_and_time` and
`damage_that_is_repaired_before_any_task_has_noticed_it_is_not_committed`.

**Cost.** A rerun without a repair does that lane again. Cursors share their files, so in this case the other unfinished lanes are
inflated again from their starts, though not aligned again. The record of a halt has one more field. Each slice emits 8 bytes more,
and the text that is not leapt over is summed a second time.
