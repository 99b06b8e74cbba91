# A big-endian masked array lost its fill value

**Showed.** `filled()` wrote 1e20 for -9999.

**Found by.** An independent test of the clients.

**Cause.** To keep its order of bytes, an array was pickled as a view of another type. Such a view has NumPy's default fill value.

**Fix.** A masked array is pickled as its data, its mask and its fill value.

**Test.** `test_a_masked_array_keeps_its_fill_value_and_its_order_of_bytes`.

**Cost.** None.
