# Every job failed once the script had imported a module of cffi's

**Showed.** A `TypeError` before the first step, with PyNaCl or argon2.

**Found by.** A tester of the fixes.

**Cause.** cffi puts an object in `sys.modules` whose `__class__` only says that it is a module.

**Fix.** Its real type counts.

**Test.** `test_but_not_if_it_has_a_seed_and_a_module_may_only_pose_as_one` in `python/tests/test_everyday.py`.

**Cost.** None.
