# The output was made just as the host that it had waited for was let in

**Showed.** The output waited for the only host with some mount, admitted it, and was published 20 ms later without its files. The other hosts mostly exited 0.

**Found by** its own test, which failed in 7 runs of 24 on crowded cores.

**Cause.** A host told its nodes of the epoch first, and only then that it was checking the plan. A node could report in between, and the leader needs only one round of reports to begin the output.

**Fix.** The host's status is an argument of `Nodes::enter`, and is sent ahead of the epoch.

**Test.** `views::the_output_waits_for_a_host_with_other_mounts_that_has_yet_to_be_let_in`.

**Cost.** None.
