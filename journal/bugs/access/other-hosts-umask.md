# Other hosts' umask opened patients' files

**Showed.** The user set `umask 077` and ran the guide's `mpirun`, which reaches the other hosts by a login with 022. Another account could read half of the delivered CRAM files. Under `--hosts`, one host with 000 made files writable for all.

**Found by.** An independent test.

**Cause.** Each process went by the umask that it had inherited.

**Fix.** Each host tells its umask in the view, and whether `mpirun` itself has started it. Each epoch's record has the launch's: that host's, or else one that denies what any host's does. Planners, hosts and nodes set it, and a Python script adds it to its own while it publishes.
A new launch that lacks some hosts also keeps the last one's, since the user's host may be among them.

**Options that lost.** The first host's umask is not the user's if a hostfile names that machine later, and is lost with that host. The strictest alone would take the group's right to write from a user with 002.

**Test.** `mpirun::the_umask_of_mpiruns_own_host_holds_on_those_that_it_logs_in_to` and `access::hosts_that_were_started_one_by_one_deny_what_any_of_their_umasks_does`.

**Cost.** Two bytes for each host in a view. If `mpirun` runs on none of the hosts, none knows the user's umask. If the user's host joins late, its umask holds only from then on.
