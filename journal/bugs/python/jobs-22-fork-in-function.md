# A function's fork answered in its worker's place

**Showed.** A child that called `sys.exit(0)` failed the task. One that returned put its pairs in the output.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** It kept the node's socket, and ran on into the worker's loop.

**Fix.** A fork loses that socket at once. If it comes back into the loop, it exits as Python would.

**Test.** `test_a_fork_in_a_function_does_not_answer_for_its_worker` in `python/tests/test_meaning.py`.

**Cost.** None.
