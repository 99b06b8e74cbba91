# Nodes took any process for their Python worker

**Showed.** Once the dispatcher had died, another account could bind its abstract socket. It was sent the reducer's
values, its reply became the output, and the script unpickled that. Also found as `jobs` 7.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Only the dispatcher checked who was at the other end.

**Fix.** The node checks `SO_PEERCRED` too, before it sends or reads a byte.

**Test.** `test_a_stranger_who_holds_the_workers_socket_is_not_taken_for_a_worker` in `python/tests/test_safety.py`.

**Cost.** One system call for each worker.
