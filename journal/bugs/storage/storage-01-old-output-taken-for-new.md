# The old output passes for the new one, which is deleted

**Showed.** Under `--overwrite`, a few failed listings of the sealed folder gave status 0 with the old output. The clean-up then
deleted the new output and all work. A wrong mount, or a deleted folder, did the same.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** Any error counted as "not there", and an output was "in place" if it had some list of checksums and the sealed folder
was not seen.

**Fix.** `output::whereabouts` gives one of seven named answers, or an error. Only a plain "not found" on the anchored mount is
absence, and an output is in place only if its list has the sealed sum. If the old output has the same list, a mark of the rename
is needed too. Work is deleted only after that answer. `files::list` and `is_listed` return errors, and the forgiving form is
called `leftovers`.

**Test.** `publishing::the_old_output_is_not_taken_for_a_new_one_that_cannot_be_listed`, and `file_sweep`.

**Cost.** Each publisher reads the list once more, and lists the folder around the output. An error that lasts over four seconds
ends the command, and its rerun only publishes.
