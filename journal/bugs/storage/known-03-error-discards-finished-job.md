# An error makes `--overwrite` discard a finished job

**Showed.** A job was killed between its seal and its rename. While the sealed folder could not be listed, the same command said
that the output had been removed, and mapped every task again.

**Found by.** The review of the known issues, at bc4a6a6.

**Cause.** That of [storage 1](storage-01-old-output-taken-for-new.md): an error was read as absence.

**Fix.** The same. An output counts as removed only if a mark shows that it was once put in place.

**Test.** `publishing::a_sealed_folder_that_cannot_be_seen_is_not_discarded`.

**Cost.** None beyond that.
