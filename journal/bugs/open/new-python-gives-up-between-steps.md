# Between steps, a Python script fails on faults that a step survives

**Showed.** A host whose storage fails raises `JobFailed` at the next step, while the others finish, instead of waiting
as an excluded host. A saved step whose result is damaged fails the script, instead of being done
again at once. No answer is wrong.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each step is an engine job. Between two, no engine is there to exclude a host, and a finished job has deleted
the runs from which a part could be made again.

**Fix.** The script repeats its own calls to storage for four seconds, as the engine does, and for two minutes as one of several hosts enters its job.
After that, any host but the first stands by, and exits as the first does. The first gives its place to another.

Whoever finds a step's part damaged or missing leaves a sign. In the next launch each host reads that place again, and if two confirm it, the engine does the step again.

A resume's lead now looks first. It reads each saved step that the script has gone through before, and the last one if that has up to 4 GiB, so the same launch repairs them.
Other steps are left alone, since nobody may need them, and a repair fails if the step gives other pairs.

**Open.** A launch still fails once if it finds damage later than that. It could start its script again, but the other hosts' scripts have gone on, and two must ask for a repair.
A step whose index is damaged must be removed by hand, or be done again by `overwrite=True`: the index has the content that a repair is held to.
A script whose state folder turns into a private copy between two steps may run the next alone there, and fail on a missing file.

**Test.** In `python/tests/test_faults.py`, from `test_a_host_whose_storage_fails_between_steps_exits_with_the_others` to `test_and_one_that_is_damaged_once_the_script_has_gone_past_it`, which is expected to fail.

**Cost.** An error of storage that lasts is reported four seconds later. Damage that is only found as the output is
published has each host read that step again.
