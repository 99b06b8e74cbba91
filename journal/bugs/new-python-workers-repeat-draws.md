# Workers repeated the draws of a quasi-random generator, or of one that they made themselves

**Showed.** 16 tasks that shared a `qmc.Sobol` made 4 different draws, with status 0. So did tasks whose seeded generator was made on first use.

**Found by.** A tester of the clients.

**Cause.** Such a sampler moves on without drawing from the generator inside it, which was all that was watched. And only what exists before the fork is watched.

**Fix.** SciPy's samplers count as generators, unless the code calls `reset` on that very variable. At first any object's `reset` did, as a tester saw.

Workers now look for generators in the functions' variables and caches after their calls (`_draws`). The step fails if two tasks have left one of the same seed, and that has moved on in a later call.
A tester found two more that exist before the fork. One in a cache is now watched, also within a short tuple. To look into every cached container was tried: it took 37 s for 0.5, and refused a list of one for each task. An unseeded one of NumPy's among an installed package's globals is seeded afresh in each worker, with a warning, as `random` is.

**Open.** A kept generator goes unnoticed if no worker uses it in two calls. No fix is possible: the first call's draws may have made a table that all tasks are to share, or be the task's own, and they look the same. To fail every cached one failed sound uses of `spawn` and `jumped`.
A package's generator is not renewed if it is seeded, or a `random.Random`. That was tried, and made the tables that a package derives from one differ between workers.
Nor is one seen that lies deeper in an object, that a package makes on first use, or that C keeps, as for `rand` and OpenCV. To seed C's afresh would make a library's fixed tables differ between workers.
The seed of a `random.Random` is not recognised if the workers' first calls draw hundreds of numbers, and not equally many.

**Test.** `test_nor_may_they_share_a_quasi_random_one_unless_they_reset_it` in `python/tests/test_everyday.py`, and the four after it. Expected to fail: five cases of `test_nor_one_that_each_worker_makes_on_first_use`, and the last of `test_the_generator_of_an_installed_package_is_renewed_in_each_worker`, and the test after it.

**Cost.** A worker that keeps a generator writes up to eight small files. Each step looks through the installed modules' globals.
A package that makes a table on first use from a global generator whose seed has over 100 bits now makes another in each worker.
