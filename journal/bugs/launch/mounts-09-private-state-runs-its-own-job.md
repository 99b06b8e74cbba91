# A host without the state's mount ran a job of its own

**Showed.** It made a state folder and a secret, announced phases that were on no shared storage, and could take the
output's name. It is also the `private` case of `known` 6.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** A host with another secret looked like any stranger, and a minority launches after a delay.

**Fix.** A host that turns a caller away tells it a hash of the path of its own secret. If that path is the caller's,
the two have different folders there. A minority that knows of as many such hosts as it has itself, or more if its
folder had a log, launches nothing, and stops if it has (`host/namesakes`).

**Test.** `a_host_with_a_state_folder_of_its_own_runs_no_job_there` in `crates/cli/tests/processes/views.rs`.

**Cost.** Anybody who can listen at the addresses of missing hosts can [stop a minority](new-launch-stranger-stops-a-minority.md) that has never met the rest, with
its saved work kept. The hash is no obstacle, since any caller is told it. A host that can reach no other still cannot know.
