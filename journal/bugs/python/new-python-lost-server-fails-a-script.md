# One error of a client's connection failed a script at once

**Showed.** Two seconds of `ENOTCONN` between steps ended a host's script.

**Found by.** The check of the promises.

**Cause.** The engine counted such errors as storage in trouble, and the module did not.

**Fix.** It repeats those calls too.

**Test.** `test_a_script_outlasts_a_client_that_loses_its_server_for_a_moment` in `python/tests/test_faults.py`.

**Cost.** None.
