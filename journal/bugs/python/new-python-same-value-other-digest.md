# A script whose functions used long doubles or an open xarray file could never resume

**Showed.** Unchanged, it was refused as changed, and on several hosts all but one exited 1.

**Found by.** A tester of the clients.

**Cause.** Six bytes of an x86's long double are never set. xarray gives each open file and lock a random id.

**Fix.** The padding is left out. Such a file counts by its name, options and content.

**No fix is possible** for any other object that holds something of its launch, as a fitted `GridSearchCV` holds its timings. A timing and a coefficient are both numbers that differ, and compiled code may read either unseen.
One must resume, and the other must not. Hosts also must agree before any waiver could be given. Fit it in a step, or pass only what is needed.

**Test.** The last three in `python/tests/test_reruns.py`, of which `test_nor_does_the_time_that_a_model_took_to_fit` is expected to fail. The real xarray was tried by hand.

**Cost.** None.
