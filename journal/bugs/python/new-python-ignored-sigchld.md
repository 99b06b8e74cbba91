# A script that ignores SIGCHLD took every failure of the program for success

**Showed.** It published a damaged step with status 0, and used another account's folder as its state.

**Found by.** A tester of the promises.

**Cause.** The kernel then keeps no status, and `subprocess` reports 0. So it does if the script's handler has reaped the child.

**Fix.** The signal has its default action while the program runs. The script's own handler is called afterwards, if a child has ended. At first it always was, which a tester showed to hang one that waits.

**Test.** `test_a_failure_is_noticed_whatever_the_script_does_with_sigchld` in `python/tests/test_safety.py`.

**Cost.** If the signal is ignored, a child of the script that ends during a step stays a zombie.
