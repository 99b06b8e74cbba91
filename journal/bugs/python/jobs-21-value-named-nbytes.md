# A value with a field `nbytes` failed its task

**Showed.** A DataFrame with a column of that name raised a TypeError.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** A batch's size was estimated from any attribute `nbytes`.

**Fix.** It counts only if the value's class has it, and it is an integer.

**Test.** `test_a_value_may_have_a_field_named_nbytes` in `python/tests/test_meaning.py`.

**Cost.** None.
