# Inputs are left out if most of the hosts that are asked lack their mount

**Showed.** Two hosts of three saw part of the input folder empty, or the first did and finished before another had
checked its plan. The output lacked those files. The hosts that made it exited 0.

**Cause.** A host cannot tell an empty mount point from an empty folder, and at most five hosts vote.

**Open.** Asking every host would have 8,000 hosts walk ten million files. Letting the larger view win would let one
host with a stale cache or private files decide, and would not help if no sound host is asked. Waiting for a second
host would keep a job that is down to one from finishing. Inputs that are named one by one are safe: a missing one is
an error.

**Test.** `a_folder_is_missed_by_most_of_the_hosts_that_are_asked` and `a_folder_is_missed_by_a_host_that_finishes_alone`
in `crates/cli/tests/processes/known_issues/inputs.rs`.

**Cost.** None.
