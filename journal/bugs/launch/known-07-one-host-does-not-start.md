# Under srun or mpirun, one host that did not start failed the launch

**Showed.** With one host of three hung before the command started, the others waited five minutes and failed, whatever
`--start-wait` said.

**Found by.** The review of the known issues, at bc4a6a6.

**Cause.** Only the first host collected the addresses, and it posted the roster only once every task had answered.

**Fix.** Once no answer has come for `--start-wait`, the roster is posted with those that have, if they are at least
half of the tasks. A lone host on a local file system never does so, since it may just lack the mount. If the first host
is the one that is missing, another makes the call. A host that comes later finds the job under way, and
[joins it](../../open-roster.md). In 0.1.0 it only stood by, since the roster was fixed.

**Test.** `launchers::a_host_that_never_starts_is_left_out_and_a_late_one_joins`, and
`too_few_hosts_never_start_by_themselves` in `rendezvous.rs`.

**Cost.** A host that starts more than `--start-wait` after all others used to be waited for, for five minutes. The rendezvous' files have a new form.
