# `logstep.read` gave copies of the script's classes

**Showed.** A script that only read its output found `kind == Kind.SNP` false for every value.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** A class was known by name only once a step had met it. Before that, the copy in the value was used.

**Fix.** The class is looked for in `__main__` first, as pickle would. The copy is for a script that has none.

**Test.** `test_a_script_that_only_reads_gets_values_of_its_own_classes` in `python/tests/test_meaning.py`.

**Cost.** None.
