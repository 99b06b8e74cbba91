# The hosts of a Python job can work with different values of a variable

**Showed.** Two hosts that start together have different values of `$K`, which a function reads. The output has pairs of
both, with status 0. Only a later launch warns of it.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** That a function reads the variable is only known once it has run, and by then the hosts have met.

**Open.** [The comparison of variables](jobs-03-python-resume-misses-unseen-inputs.md) catches a host that comes late. In a
trial, a worker failed on a value that another had noted differently. That ended the mixing, but only the host that had
been first was left, whichever value it had. So it was in a sound job, whose variable named each host's own disk, and it
was taken out. Under `srun` that is the usual cause of a difference, and it looks the same as a parameter. Read a
parameter in the script, where it is compared.

**Test.** `test_hosts_do_not_mix_values_of_a_variable` in `python/tests/test_resumes.py`, which is expected to fail.

**Cost.** None.
