# `status` said "stopped" while a new launch made the last check

**Showed.** For as long as the check lasted, `status` told the user to start the job again, and the hosts said that they waited for the file system.

**Found by.** The review of large outputs, at bc4a6a6.

**Cause.** The check runs inside a host's first look at the log, before it has written any sign of life.

**Fix.** A host that publishes without a leader renews the note that `status` reads, with how much it has read. Hosts that wait name the check too.

**Test.** `sealing::status_says_that_a_new_launch_is_at_the_last_check`.

**Cost.** One or two small writes a second, by one host, while such a check lasts. They queue behind its reading, so if it is killed, `status` may wait 15 s before it says "stopped".
