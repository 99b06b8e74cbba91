# A generator of tasks that cleared its items gave empty tasks

**Showed.** `iterparse` with `element.clear()` found 0 hits for 300, with status 0.

**Found by.** An independent test.

**Cause.** `run` takes all tasks before it maps any.

**Fix.** It notes the members of each object, or the pickle of a package's, as that first comes, and refuses if one has changed by the end. A copy of each item would repeat a model that they share, and hide a shared random generator from its guard.

**Test.** `test_a_generator_that_changes_what_it_has_yielded_is_refused`.

**Cost.** Two walks over a generator's items. A list costs nothing. Of a package's object that does not pickle, only the length is compared. Items that refer to a reader which counts its rows are refused too, and need `list(tasks)`.
The first fix compared only the length of any package's object. An independent test got past that with XML elements that have no children, and with a DataFrame's column.
