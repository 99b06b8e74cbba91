# Reads that were out of sight for a moment gave superseded calls

**Showed.** Forty samples had been topped up. Their folder was gone for half a second after the launch, and all got the old batch's evidence.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** The listing made the choice again, and took what it did not find for archived.

**Fix.** A file among the launch's frozen names that is gone fails the listing, as it does without `--reuse`. A pattern matches dead links too, so the launch also notes whether its first and last lead to files.

**Test.** `superseded::reads_that_are_out_of_sight_as_they_are_listed_do_not_count_as_archived`.

**Cost.** Archiving in the seconds between a launch and its listings fails that launch. The same command resumes.
