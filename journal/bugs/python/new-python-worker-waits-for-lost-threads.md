# A step hung if the script had computed with dask, Numba or LightGBM

**Showed.** With no fault, tasks that used the same library never ended.

**Found by.** A tester of the clients.

**Cause.** A fork has none of the threads in dask's pool or in GNU OpenMP's. Workers limit the latter to one, but these libraries ask for a number of their own.

**Fix.** The script has OpenMP end its idle threads before it forks, and workers forget dask's pools. A libgomp older than GCC 9's cannot do that, nor can a script that is itself a fork, where a tester showed the first fix to hang.

**Test.** Two cases of `test_the_answer_is_that_of_plain_python_and_a_rerun_reuses_it` in `python/tests/test_everyday.py`, with libgomp itself and a stand-in for dask. The three libraries were tried by hand.

**Cost.** The script starts those threads again after each step.
