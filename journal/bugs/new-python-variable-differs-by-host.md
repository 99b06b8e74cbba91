# The hosts of a Python job can work with different values of a variable

**Showed.** Two hosts that start together have different values of `$K`, which a function reads. The output has pairs of
both, with status 0. Only a later launch warns of it.

**Cause.** That a function reads the variable is only known once it has run, and by then the hosts have met.

**Open.** [The comparison of variables](jobs-03-python-resume-misses-unseen-inputs.md) catches a host that comes late. A
worker could also fail on a value that another has noted differently. That has not been built: under `srun`, a variable
differs only if the site sets it for each host, such as the folder of its own disk, and such a job must run. It looks
the same as one in which the value is a parameter. Read a parameter in the script, where it is compared.

**Test.** `test_hosts_do_not_mix_values_of_a_variable` in `python/tests/test_resumes.py`, which is expected to fail.

**Cost.** None.
