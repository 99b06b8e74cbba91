# A `--whole-files` task times out while logstep reads what its mapper has left

**Showed.** A mapper read only a header of a huge file, and exited with 0. With `--task-timeout`, it was run four times, and the job failed.

**Found by.** A tester of [the fix](storage-16-swapped-inputs-unnoticed.md) that caused it.

**Cause.** The rest of the file is read for its checksum, within the timed attempt.

**Open.** No fix has been tried. The clock should stop once the command has ended, but a read that hangs must still end the attempt.

**Test.** Expected to fail: `known_issues::stream::the_rest_of_a_whole_file_that_its_mapper_has_left_unread_does_not_time_out`.

**Cost.** None.
