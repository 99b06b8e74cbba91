# A `seed` on one generator hid that tasks shared another

**Showed.** A function seeded a generator of its own, and also drew from a global one. Each worker repeated the same
draws, with status 0.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** If the code did not show which object it seeds, that might be the global one, so every generator was excused.

**Fix.** Such a generator is watched in the worker. Its state must not change in a call before its own `seed` is called,
or its state is set. NumPy's `RandomState` is watched by way of its bit generator. A generator that the code seeds by
its variable's name is still trusted, as is a `RandomState` that is no Mersenne twister.

**Test.** `test_a_shared_generator_must_itself_be_seeded_before_a_task_draws` in `python/tests/test_meaning.py`.

**Cost.** Two or three copies of the generator's state in each call.
