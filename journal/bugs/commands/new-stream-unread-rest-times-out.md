# A `--whole-files` task timed out while logstep read what its mapper had left

**Showed.** A mapper read only a header of a huge file, and exited with 0. With `--task-timeout`, it was run four times, and the job failed.

**Found by.** A tester of [the fix](../storage/storage-16-swapped-inputs-unnoticed.md) that caused it.

**Cause.** The rest of the file is read for its checksum, within the timed attempt.

**Fix.** Once the command has ended well, each piece that is read starts the clock anew (`Context::restart_timeout`). So a read that hangs still ends the attempt.

**Test.** In `streaming`: `the_rest_of_a_whole_file_that_its_mapper_has_left_unread_does_not_time_out` and `a_read_of_that_rest_times_out_if_it_hangs`.

**Cost.** After a mapper that leaves input unread, a combiner has the whole timeout to itself.
