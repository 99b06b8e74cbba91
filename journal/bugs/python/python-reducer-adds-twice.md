# A reducer that was done again found its own earlier change

**Showed.** `reduce` added to its key's entry of `shared`. After a host was lost, finished keys were reduced again in the same workers, and came out as 112 for 106.

**Found by.** An independent test of the clients.

**Cause.** Only a second attempt at a map task got a new fork of the script.

**Fix.** A worker takes only keys that are greater than all that it has reduced.

**Test.** `test_a_key_is_reduced_again_only_in_a_worker_that_has_not_changed_its_entry` in `python/tests/test_script_files.py`.

**Cost.** A fork for each range that comes out of order.
