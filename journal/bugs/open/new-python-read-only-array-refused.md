# Compiled code refuses a global array, which is read-only

**Showed.** SciPy's `sosfiltfilt(sos, x)` with a global `sos` failed the job with "buffer source array is read-only", though it writes nothing there.

**Found by.** A tester of the clients.

**Cause.** Global arrays are made read-only, since a write would reach only that worker's later tasks. Some compiled code asks for every array as if to write it.

**Fix.** The smallest contiguous arrays, up to 1 MiB in all, stay writable, and are compared after each call. A call that has changed one fails.

**Open.** Larger ones are still read-only, and the error advises `.copy()`. To compare them would cost each call a pass over them. To protect their pages would turn a mistaken write into a crash, with a core file, and so it would where LAPACK changes an input and puts it back.
To ask Linux which pages a call has written took 1 ms for each GiB, which every job with such an array would pay in each call. To run the step again with writable arrays would repeat its tasks' effects, with status 0.

**Test.** `test_compiled_code_may_ask_for_a_global_array_as_if_to_write_it`, in `python/tests/test_everyday.py`. Its second case is expected to fail.

**Cost.** A copy and a comparison of up to 1 MiB for each call. Code that copies an array only if it is read-only, as `np.require` does, now needs a `.copy()`.
