# What functions wrote to a file that they kept open was lost

**Showed.** Each worker opened a file on first use. None of 40 rows reached those files, and the script exited 0.

**Found by.** A tester of the clients.

**Cause.** Workers are killed, so nothing empties their buffers.

**Fix.** A call that leaves a file open [now fails](../../python-host-paths.md#files-that-a-call-leaves-open). The rest of this page is about the first fix.

After each call, a worker flushes Python's files that its calls have left open (`_left_open`). At first it searched all its objects for each new one, which a tester showed to take 17 s for 1.

A format with a trailer, or a library with buffers of its own, needs closing, and 0.2.0 left a gzip file cut short. It cannot be closed after each call, since the next may write more, nor at the end, since a worker may be lost after its calls are saved.
So a call now fails if it leaves a file open in a package's object that has a `close`, or in compiled code. Logs, locks, SQLite's databases and scratch files in `/tmp` pass.
`fflush(NULL)` was built and taken out again: it would also write, once for each worker, what the script had buffered in C.

A wrapper that a later call put around a file which was open already was not found, and to search for one after every call took 17 s for 1. But a wrapper refers to the layer below it, or opens its descriptor.
So the search is now made when a known file's count of references has changed.

An HDF5 file passed if Python had opened that name before, as `mkstemp` does. A descriptor now counts as Python's only if it also closes on `exec`.

**Test.** `test_a_call_may_not_keep_a_file_open_for_the_next`, in `python/tests/test_everyday.py`, and the two after it.

**Cost.** A function that flushes a kept HDF5 file by itself now fails too. A listing of the worker's descriptors after each call, and a search of its youngest objects when those have changed, or of all for a file that C has opened.
