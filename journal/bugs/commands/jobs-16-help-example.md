# The word count in `stream --help` was not its pipeline's

**Showed.** The empty word was counted once for each task.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** `tr -s` does not treat each line alone: it squeezes across line ends.

**Fix.** The example drops empty lines.

**Test.** `examples::the_word_count_in_the_help_equals_its_pipeline` runs the help's own text.

**Cost.** None.
