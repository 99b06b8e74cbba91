# `--overwrite` dropped the files of a list that was a pipe

**Showed.** `--input a @<(find ...) --overwrite` replaced a finished output with one that lacked the list's files, with
status 0.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** The job was planned twice, and the pipe was empty the second time. Any host may also have to plan.

**Fix.** A list must be a regular file, as inputs must.

**Test.** `streaming::a_list_that_cannot_be_read_twice_is_refused`.

**Cost.** Such a list has to be saved first.
