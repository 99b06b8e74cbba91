# A host whose log was hidden exited instead of being excluded

**Showed.** It left in mid-job with status 1, and `status` did not name it.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** Any error of the log's thread that may not pass ended the host.

**Fix.** While it has a link to a member, a host that meets a wrong mount there resigns, or stays outside.

**Test.** `a_host_whose_log_is_hidden_is_excluded_and_stays` in `crates/cli/tests/processes/mounts.rs`.

**Cost.** None. A host that can reach no member still exits with that error.
