# A generator of tasks that cleared its items gave empty tasks

**Showed.** `iterparse` with `element.clear()` found 0 hits for 300, with status 0.

**Found by.** An independent test.

**Cause.** `run` takes all tasks before it maps any.

**Fix.** It notes the members, the length or the bytes of each object as that first comes, and refuses if one has changed by the end. A copy of each item would repeat a model that they share, and hide a shared random generator from its guard.

**Test.** `test_a_generator_that_changes_what_it_has_yielded_is_refused`.

**Cost.** Two walks over a generator's items. A list costs nothing. A change inside an installed package's object, other than of its length, is not seen.
