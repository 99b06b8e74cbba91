# Workers repeated the draws of a quasi-random generator, or of one that they made themselves

**Showed.** 16 tasks that shared a `qmc.Sobol` made 4 different draws, with status 0. So did tasks whose seeded generator was made on first use.

**Found by.** A tester of the clients.

**Cause.** Such a sampler moves on without drawing from the generator inside it, which was all that was watched. And only what exists before the fork is watched.

**Fix.** SciPy's samplers count as generators, unless the code calls `reset` on that very variable. At first any object's `reset` did, as a tester saw.

Workers now look for generators in the functions' variables and caches after their calls (`_draws`). The step fails if two tasks have left one of the same seed, and that has moved on in a later call.
A tester found two more that exist before the fork. One in a cache is now watched, also within a short tuple. To look into every cached container was tried: it took 37 s for 0.5, and refused a list of one for each task. An unseeded one of NumPy's among an installed package's globals is seeded afresh in each worker, with a warning, as `random` is.

An independent test then showed one deep in an object, which gave 4 different draws of 16. Generators are now found by Python's collector, wherever they lie: in the script before the step, and in a worker after its calls 1, 2, 4 and so on.
If two tasks have drawn from kept generators of one seed, the step fails, unless a later call has shown that such a generator rests, as after making a table. So it fails too where no worker has made two calls, which is common on many cores.

The C library's `rand`, `random` and `drand48` are watched by the same rule (`_c_generators`), until a call seeds them. To seed them afresh in each worker would have made a library's fixed tables differ.

**Open.** A generator among a compiled library's own variables, as OpenCV's, cannot be seen: its bytes change in a call just as those of a cache or a counter do. Nor can `rand` once a worker has seeded it, if it does so only on first use.
The seed of a twister is not recognised if the workers' first calls draw hundreds of numbers, and not equally many. A worker compares only its first four seeds.

**Test.** `test_nor_may_they_share_a_quasi_random_one_unless_they_reset_it` in `python/tests/test_everyday.py`, the four after it, and `test_a_packages_generator_that_workers_would_repeat_is_refused`. Expected to fail: the last case of `test_nor_one_that_each_worker_makes_on_first_use`, and `test_one_with_a_seed_of_128_bits_is_left_as_it_is`.

**Cost.** A worker that keeps a generator writes up to sixteen small files. Each step looks through all of the script's objects.
A step with one task for each worker fails needlessly if each keeps the generator by which it has made a table.
A package that makes a table on first use from a global generator whose seed has over 100 bits now makes another in each worker.
