# A big-endian array came back little-endian

**Showed.** Its numbers were equal, but `tobytes()` differed.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** NumPy turns the bytes round when it unpickles protocol 4.

**Fix.** Such an array travels as a view in the machine's order, and is viewed back. Protocol 5 would have missed
strided arrays, and kept read-only ones read-only.

**Test.** `test_an_array_keeps_its_order_of_bytes` in `python/tests/test_meaning.py`.

**Cost.** One search through each pickle.
