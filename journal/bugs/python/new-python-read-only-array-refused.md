# Compiled code refuses a global array, which is read-only

**Showed.** SciPy's `sosfiltfilt(sos, x)` with a global `sos` failed the job with "buffer source array is read-only", though it writes nothing there.

**Found by.** A tester of the clients.

**Cause.** Global arrays are made read-only, since a write would reach only that worker's later tasks. Some compiled code asks for every array as if to write it.

**Fix.** The smallest contiguous arrays, up to 1 MiB in all, stay writable, and are compared after each call. A call that has changed one fails.

Larger ones start read-only. If a step fails since something wants one writable, other than by a plain assignment, it is tried once more with all of them writable and compared by checksums. Its saved tasks stay.
That had been turned down, since it would repeat tasks' effects. Behind the fence they have none.

**Other options.** To compare them always would cost each call a pass over them. To protect their pages would turn a mistaken write into a crash, and so it would where LAPACK changes an input and puts it back.
To ask Linux which pages a call has written took 1 ms for each GiB, which every job with such an array would pay in each call.

**Test.** `test_compiled_code_may_ask_for_a_global_array_as_if_to_write_it` and the next, in `python/tests/test_everyday.py`.

**Cost.** A copy and a comparison of up to 1 MiB for each call. A step that needs the second try pays for the first, and then for a pass over the arrays in each call. A `.copy()` of the part that it needs spares both. A memory map stays read-only.
