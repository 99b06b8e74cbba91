# Every host wrote to a file that was opened for an update above the `with` block

**Showed.** On three hosts, a table, a memory map or a SQLite database got 18 rows for 6. One host then died of the guard's signal.

**Found by.** An independent test of the clients.

**Cause.** The guard sees a file being opened, and that was before the script knew whether it leads.

**Fix.** Another host that enters the block with such a file stands by. SQLite opens every database so, but its writes are seen, so there a script goes on until its first write. The signal is ignored once Python has dropped its handlers.

**Test.** `test_only_the_first_host_writes_to_a_file_that_was_opened_above_the_block` in `python/tests/test_whole_job.py`, and the test after it.

**Cost.** A script that only reads such a file, as from `np.memmap` with its default mode, runs on one host, with a warning, until it opens that for reading.
