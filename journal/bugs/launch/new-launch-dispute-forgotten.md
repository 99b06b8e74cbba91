# A launch that stopped because the hosts saw different files was forgotten

**Showed.** Two hosts of three lacked a mount, so the job stopped and named both views. The same command on those two alone then left that mount's files out, and exited 0.

**Found by** a tester of the engine.

**Cause.** Each launch voted afresh, and nothing stored what an outnumbered host had found.

**Fix.** The stopped launch keeps what each host found beyond the others: the sums of its plan, of up to four sources, or of its [count](new-launch-sound-host-is-not-heard.md) (`launch/disputes`).
The next is refused unless it finds the very same as one of them, and no less than any, whatever its hosts and their mounts. Each host that votes lists those sources for itself.
Inputs or the command may have been changed on purpose, so the error names a file to make in that case. A host that has refused may not have seen everything, so the next launch must have that host.

At first only the hosts' tables of mounts were kept. Any unrelated mount then erased the dispute, which gave a wrong answer in CI, and files that were copied in did not end it.
The second fix asked only for no less, under the same options. A tester got past that with new files, another `--share`, an edit of the sheet, and a second dispute. Another found that the user's word on one dispute overruled the next.

The further reads moved seed 111 of the simulator to where one `ESTALE`, as the planner wrote its probe, ended the command. That write is now repeated as others are (`one_error_as_each_planner_writes_the_names_does_not_end_the_job`).

**Test.** `nor_can_they_go_on_without_it_until_they_are_mended_or_the_user_says_so` and the five after it, in `crates/cli/tests/processes/views.rs`.

**Cost.** A new kind of record in the log, of a few kilobytes at most, and two reads for each launch. If the host that found more was wrong, or the inputs have changed since, the user has to say so once, even after mending the mounts.
