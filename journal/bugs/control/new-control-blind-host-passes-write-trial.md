# A host that cannot see the input was let back in after ten seconds

**Showed.** `so_is_one_that_cannot_see_the_input_even_if_it_would_plan` failed 25 of 40 runs on a crowded machine, where
its job lasts over 10 s. The blind host was a member again, and was dealt tasks whose input it lacked or saw otherwise.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that is outvoted on a plan or a listing got the trial of a bad mount, a write in the state folder.
That is not what had gone wrong, so it passed.

**Fix.** Such a host gets `Trial::Plan`: after the write it plans the job, and must find the inputs, the tasks and the
output's folder that the launch has recorded. It asks no member, so its trials hold nobody up. The trial does not list
sources again, so a host that differs only in a source's files still returns, ever more rarely.

**Test.** `sick_hosts::a_host_that_cannot_see_the_input_stays_out_until_it_can`.

**Cost.** An outvoted host plans once for each trial, every 30 s at length, and stays out if an input is changed while
the job runs. The log's records have one more kind of trial.
