# A planner whose first writes hung held up the launch for good

**Showed.** The first host's `fsync` never returned as it made the job's folders. The others waited, and said nothing.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host finds out that its writes hang by a test write in `plans`. That folder was not there yet, and an error
counts as a return.

**Fix.** The test write makes the folder.

**Test.** `a_host_whose_writes_hang_as_it_plans_leaves_the_launch_to_the_next` in `crates/cli/tests/processes/views.rs`.

**Cost.** None. The others launch once the host has given itself up and `--start-wait` has passed.
