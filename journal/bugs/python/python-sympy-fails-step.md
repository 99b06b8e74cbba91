# A step that used SymPy failed for a shared random generator

**Showed.** A function that called `sympy.integrate` did all its work, and the step then failed on every run. The message named no generator, and its advice could not be followed. 0.2.0 ran it.

**Found by.** An independent test of the clients.

**Cause.** SymPy makes a `random.Random()` as it is imported, and shuffles the order of its checks with it. Workers inherited that, and so [repeated its draws](new-python-workers-repeat-draws.md).

**Fix.** SymPy's generators are seeded afresh in each worker, as `random` and packages' unseeded ones of NumPy's are (`_common.of_packages`).

Other packages' are still refused. A `Random` does not show whether the script has seeded it, and to renew one from which each worker makes a fixed table would make those differ. But the message now names the package's variable, and says that tasks may seed it.

**Test.** `test_so_is_sympys` in `python/tests/test_everyday.py`, and the one after it. They use a stand-in. SymPy 1.11 and 1.14 were each run once.

**Cost.** Such a step gets the warning of an unseeded draw, even if no result depends on it.
