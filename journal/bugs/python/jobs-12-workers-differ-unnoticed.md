# Python workers differed from each other, unnoticed

**Showed.** Two hosts went through a set of objects in two orders. Tasks repeated each other's lines from a file inside
a dict, and each other's draws if the code seeded some other generator.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Sets were compared sorted, though a hash by address follows no seed. Only a file that was itself a variable
was watched, and any `seed` or `seek` excused every generator or file.

**Fix.** The order of a set of objects is compared, unless the code only searches it. Files are watched at any depth,
except inside an installed package's object. A `seed` or `seek` on a global or enclosing variable excuses only that
object. One on a local variable or an attribute still excuses all, since the code does not show which it is.

**Test.** `test_a_resume_does_not_mix_two_orders_of_a_set_of_objects` and
`test_a_shared_file_or_generator_is_seen_at_any_depth_and_beside_another` in `python/tests/test_meaning.py`.

**Cost.** A step that goes through such a set can neither use several hosts nor resume half-way: the refusal names the
cause. Once finished, it is reused.
