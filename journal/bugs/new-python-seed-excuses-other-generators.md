# A `seed` on one generator can hide that tasks share another

**Showed.** A function seeded a generator of its own, and also drew from a global one. Each worker repeated the same
draws, with status 0.

**Cause.** If the code does not show which object it seeds, that may be the global one, so every generator is excused.

**Open.** Mended for a local variable of a function that makes a `Random` or a `RandomState`. An argument or an
attribute still excuses all. Refusing those would refuse `self.rng.seed(task)`, which is sound, and NumPy's `seed`
cannot be watched.

**Test.** `test_a_shared_generator_is_seen_beside_one_that_is_passed_on_and_seeded` in `python/tests/test_meaning.py`,
which is expected to fail. The mended case is in the test before it.

**Cost.** None.
