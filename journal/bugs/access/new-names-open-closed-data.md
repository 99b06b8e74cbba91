# More shards, a swap of names or a rename opened closed data

**Showed.** With status 0, another account could read what the owner had closed before an `--overwrite`:

- two of the three shards into which a closed PGEN file was cut, and a `stream` job's further parts once it had more threads
- a patient's results of `--each`, after two names were swapped
- results of 1 MiB or more, after a sample or a command was renamed.

**Found by.** An independent test, with two ordinary accounts.

**Cause.** Three rules went by names and counts. A new name was narrowed only by names that had gone. Former names covered five endings. And a file with a second link passed for one that is published elsewhere, though the link was the job's own, on its shelf.

**Fix.** [One rule](../../whose-data.md) goes by whose data a file holds.

**Test.** In `access`: `genotypes_stay_closed_however_they_are_cut_and_in_a_new_format` and `all_of_a_closed_patients_files_stay_closed_through_any_change_of_names_or_options`.

**Cost.** An `--overwrite` looks once more at each old file. A file that must be closed, and is linked with another output, is copied. One closed shard closes all of its kind.
