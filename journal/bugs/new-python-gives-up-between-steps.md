# Between steps, a Python script fails on faults that a step survives

**Showed.** A host whose storage fails raises `JobFailed` at the next step, while the others finish, instead of waiting
as an excluded host. A saved step whose result is damaged is refused, with the folders to remove, instead of being done
again. No answer is wrong.

**Cause.** Each step is an engine job. Between two, no engine is there to exclude a host, and a finished job has deleted
the runs from which a part could be made again.

**Open.** The script now repeats its own calls to storage for four seconds, as the engine does, before, between and
after steps. A host that only cannot write follows the others, if they have begun the step by then. One that cannot read
for longer still fails: `run` has to return pairs that it cannot get. Redoing a damaged step has not been tried. It
needs two hosts to agree on the damage, and then the script to go back to that step.

**Test.** A case of `test_a_host_whose_storage_fails_between_steps_exits_with_the_others`, and
`test_a_damaged_step_is_done_again`, in `python/tests/test_faults.py`, which are expected to fail. The mended part is in
the test between them.

**Cost.** An error of storage that lasts is reported four seconds later.
