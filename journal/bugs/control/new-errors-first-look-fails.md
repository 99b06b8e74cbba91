# A host that cannot use the state folder as it starts exits 1, though the others finish

**Showed.** A host on which the log could not be read or synced at its start, or was hidden by a mount, said so and exited 1. The others
finished with the right output, but under `srun` that one status fails the step.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host begins with a look at the log. Without it, it cannot tell a finished job from one that has yet to
start, nor an earlier launch's ending from this one's.

**Fix.** A host that can read the secret now starts without that look, hears of epochs and of the end from the others, and
makes the look once it can. It gives up after 30 s in which no host can help. It reads the secret through the folder that it first opened, so a later mount
does not hide it, nor does it matter whose folder that mount shows. One that cannot read the secret, or cannot leave its address for the others, watches the log while the job runs, and exits with 0 once it is complete. It joins as soon as it can read the secret.

**Limit.** Status 1 remains for a host that can read neither the secret nor the log (as when the mount comes in the moment before it first opens the folder), or
that cannot read the log of a job that had finished before. No fix is possible. No other host can prove anything to it, so it sees the same whether the job succeeds or fails, and an output that appears may be another command's. To exit 0 in the one case, it would have to in the other.

**Test.** `sick_hosts::a_host_that_cannot_use_the_log_as_it_starts_exits_with_the_others`, `mounts::a_host_whose_log_is_hidden_from_its_start_exits_with_the_others`,
and the test after each. The limit: `unreadable::a_host_that_can_read_nothing_in_the_state_folder_says_so_and_holds_up_no_other`.

**Cost.** A job of several hosts none of which can use the log is refused after up to 30 s, and not at once. If none can use the secret, that takes `--start-wait` and 30 s, after a warning. A host that never sees the log checks only the inputs that it can find.
