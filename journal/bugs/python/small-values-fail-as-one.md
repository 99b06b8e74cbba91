# Small values failed as one large value

**Showed.** "A value pickles to" more than the limit, though the largest was a sixtieth of that.

**Found by.** An independent test of the clients.

**Cause.** One frame held a task's values for a key, or its rows for a bucket. Without `reduce`, one record held all of a key's values.

**Fix.** All three are cut at about 1 MiB. A lookup reads on through a key's records, and a reducer stops only after the last of them.

**Test.** `test_many_small_values_are_never_too_large_together` and `test_many_rows_for_one_bucket_travel_in_small_pieces`.

**Cost.** A task pickles a key's small values twice if they come to over 2 MiB.
