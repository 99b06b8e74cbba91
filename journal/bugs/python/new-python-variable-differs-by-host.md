# The hosts of a Python job can work with different values of a variable

**Showed.** Two hosts that start together have different values of `$K`, which a function reads. The output has pairs of
both, with status 0. Only a later launch warns of it.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** That a function reads the variable is only known once it has run, and by then the hosts have met.

**Fix.** Workers note the value, and each script looks at those notes after the step. If they differ, it fails, and the variable counts as changed from then on. So `overwrite=True` does the step again, on hosts that agree.
An earlier attempt had a worker fail on a value that another had noted. That left only the host that had been first, even in a sound job, and was taken out.

**What stayed open in 0.1.0.** A path may still differ, with a warning in the next launch. No fix is possible there: `$DIR` may name each host's own disk, and the job must go on, or two sets of parameters for a tool, and it must not. Python sees the same.

**Closed.** Hosts compare the variables that the code names before they work together, paths included. All others are the first host's.

**Test.** `test_hosts_do_not_mix_values_of_a_variable` and the test after it, in `python/tests/test_resumes.py`.

**Cost.** One that names each host's own disk takes `host_var`.
