# A missing record kept a launch on several hosts from ending

**Showed.** With a record near the log's end deleted, every host repeated "it has gone missing; trying again" for ever.

**Found by.** A tester of operations.

**Cause.** A host that cannot make its first look at the log starts without it, and gives up once no other host can help. But "not found" may come of a cache, so that error was only retried.

**Fix.** It counts like any other error of that look.

**Test.** `state_folder::so_it_is_on_several_hosts_whose_first_look_reads_back_into_it`.

**Cost.** None. The refusal takes about a minute, in case a cache hides the record.
