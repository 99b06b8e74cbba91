# Workers repeated the draws of a quasi-random generator, or of one that they made themselves

**Showed.** 16 tasks that shared a `qmc.Sobol` made 4 different draws, with status 0. So did tasks whose seeded generator was made on first use.

**Found by.** A tester of the clients.

**Cause.** Such a sampler moves on without drawing from the generator inside it, which was all that was watched. And only what exists before the fork is watched.

**Fix.** SciPy's samplers count as generators, unless the code calls `reset` on that very variable. At first any object's `reset` did, as a tester saw.

**Open.** A generator that a function makes and keeps is not watched. Its seed may come from the system or from the task, and then its draws are sound. One worker cannot tell, and one that runs a single task never uses it twice.

**Test.** `test_nor_may_they_share_a_quasi_random_one_unless_they_reset_it` in `python/tests/test_everyday.py`. Expected to fail: `test_nor_one_that_each_worker_makes_on_first_use`.

**Cost.** None.
