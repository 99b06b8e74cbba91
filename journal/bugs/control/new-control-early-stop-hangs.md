# A job that was stopped as it began hung for ever on one call to the log

**Showed.** In the simulator, a job got `SIGTERM` while its leader waited for the shared files, and one read of the log never returned.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A leader that has no plan yet records the stop by itself. Unlike every other commit, that one was not watched for stalls.

**Fix.** It is.

**Test.** `stalls::a_stop_whose_record_hangs_before_the_shared_files_are_loaded_is_tried_again`.

**Cost.** None.
