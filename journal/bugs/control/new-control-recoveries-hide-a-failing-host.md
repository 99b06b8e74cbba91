# Passing I/O errors elsewhere kept a host whose every task fails from being excluded

**Showed.** By reading, and then in a test: a host needs 32 I/O errors in a row, and each time another host got over
one, all were forgotten. Among thousands of hosts that is all the time.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Errors that pass on one host are taken for the file server's, with no limit.

**Fix.** A host's errors are put down to the server three times at most, until a task succeeds there.

**Test.** `health::tests::but_they_do_once_they_keep_outlasting_those_of_others`.

**Cost.** A sound host that finishes no task during four bursts of errors may be put on trial in the fourth.
