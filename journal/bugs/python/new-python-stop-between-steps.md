# A script that was stopped between steps died by the signal

**Showed.** SIGTERM gave -15, where 75 is promised.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Handlers were set only while the engine ran.

**Fix.** From its first job on, a script with no handler of its own exits with 75 on SIGTERM or SIGUSR1, and within the
`with` block on Ctrl-C too. Once it is exiting, it keeps its status. A stop that came during a fork was at first lost,
since Python drops what its hooks raise. So the request is kept too, and no step starts after it.

**Test.** `test_a_stop_between_steps_gives_75` in `python/tests/test_meaning.py`, and
`test_a_stop_that_comes_as_the_script_forks_its_workers_is_not_lost` in `test_faults.py`.

**Cost.** A long call into C in the script delays SIGTERM.
