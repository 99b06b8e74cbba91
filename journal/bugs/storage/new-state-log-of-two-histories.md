# A log that was spliced from two histories was believed

**Showed.** A restore of the state folder was cut short, the job was resumed, and the restore was then repeated over it. The job exited 0 without a whole wave's keys.

**Found by.** A tester of operations.

**Cause.** Both histories had the same log id and epochs, and there was no gap. So one's phases were applied to the other's snapshot.

**Fix.** Each phase names its launch, whose id is random, and one that follows another launch's snapshot is refused. A snapshot is whole in itself, and its files are checked
as they are read, so any other mixture costs at most work.

**Test.** `state_folder::a_log_that_a_restore_has_spliced_from_two_histories_is_refused`.

**Cost.** A number in each phase's record.
