# A buffer that was filled again gave its last value for every pair

**Showed.** Three yields of one list came out as three equal values.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Values waited in a batch by reference, and were pickled later.

**Fix.** A value that can change is copied when it is yielded.

**Test.** `test_a_value_counts_as_it_was_when_it_was_yielded` in `python/tests/test_meaning.py`.

**Cost.** A copy of each array or flat list, and a further pickling of any other mutable value. Numbers, strings and
tuples of those are not copied.
