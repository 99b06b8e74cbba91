# Compiled code refuses a global array, which is read-only

**Showed.** SciPy's `sosfiltfilt(sos, x)` with a global `sos` failed the job with "buffer source array is read-only", though it writes nothing there.

**Found by.** A tester of the clients.

**Cause.** Global arrays are made read-only, since a write would reach only that worker's later tasks. Some compiled code asks for every array as if to write it.

**Open.** No fix has been tried. Arrays could stay writable if a checksum of each were taken after every call, which only small ones allow. The guide and the error now advise `.copy()`.

**Test.** Expected to fail: `test_compiled_code_may_ask_for_a_global_array_as_if_to_write_it`, in `python/tests/test_everyday.py`.

**Cost.** None.
