# A step on tables cost the square of its tasks

**Showed.** 2,000 tasks of 1,000 rows took 186 s. 4,000 rows with 50,000 categories shuffled 317 MiB.

**Found by.** Independent tests of the limits and of the clients.

**Cause.** Each task sent each bucket an Arrow stream, with the schema and all categories, even without rows.

**Fix.** No piece is empty, and none has names, types or categories. [The journal](../../python-table-schemas.md) has the design and the times.

**Test.** `test_the_shuffle_grows_with_the_rows_and_not_with_tasks_times_buckets` and `test_no_piece_carries_the_categories`.

**Cost.** A small synced file in the state folder for each different layout.
