# Between steps, a Python script fails on faults that a step survives

**Showed.** A host whose storage fails raises `JobFailed` at the next step, while the others finish, instead of waiting
as an excluded host. A saved step whose result is damaged fails the script, instead of being done
again at once. No answer is wrong.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each step is an engine job. Between two, no engine is there to exclude a host, and a finished job has deleted
the runs from which a part could be made again.

**Open.** The script now repeats its own calls to storage for four seconds, as the engine does, before, between and
after steps, and for two minutes as one of several hosts enters its job. A host that only cannot write follows the others, if they have begun the step by then. One that cannot read
for longer still fails: `run` has to return pairs that it cannot get. Whoever finds a step damaged now leaves a sign. In the
next launch each host reads that place again, and if two confirm it, the engine does the step again. The launch that
finds the damage still fails: its script has gone on, and the workers that it forked now would see other variables. A
step that has lost a file, or whose index is damaged, must still be removed by hand.
A script whose state folder turns into a private copy between two steps may run the next alone there, and fail on a missing file.

**Test.** A case of `test_a_host_whose_storage_fails_between_steps_exits_with_the_others`, `test_a_host_that_cannot_write_may_be_the_first_to_reach_a_step`, and
`test_a_damaged_step_is_done_again`, in `python/tests/test_faults.py`, which are expected to fail. The mended parts are in
the tests between them.

**Cost.** An error of storage that lasts is reported four seconds later. Damage that is only found as the output is
published has each host read that step again.
