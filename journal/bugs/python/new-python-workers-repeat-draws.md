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

A library may also seed them on first use, in each worker alike. So a worker marks the state after the call that has seeded it, in a way that only seeding undoes: it turns `rand`'s ring by one place. A later call that goes on from the mark fails the step, if another worker had that seed.
So it is with `random` and `numpy.random`, if a function calls `seed` (`_global_generators`).
A twister does not keep its seed, so it is known by the least of its next 4,096 sets of words. And a package's generator is renewed only if its source makes it without arguments, since a given seed may have 128 bits too.

**Left** are these, which `multiprocessing` shares. The design review's verdict puts them **outside the contract**: known kinds stay refused, and this code is frozen.

- A generator among a compiled library's own variables, as OpenCV's. Its bytes change in a call just as those of a cache or a counter do.
- `rand` that is seeded on first use, if no worker makes a second call. That is the very same as seeding it in each task.
  To refuse it unless a later call acquits it was built, and not kept. It also refused `pymetis`, which seeds `rand` alike in every call, whenever no worker had a second task. Nothing in the function could mend that, since the library seeds last.
- Generators that keep no seed, once their workers' first calls differ by millions of draws, or by 65,536 for `drand48`. All seeds lie on one cycle, so far apart they are as good as different.

**Test.** `test_nor_may_they_share_a_quasi_random_one_unless_they_reset_it` in `python/tests/test_everyday.py`, the four after it, and `test_a_packages_generator_that_workers_would_repeat_is_refused`. The last two cases of `test_nor_one_that_each_worker_makes_on_first_use` are expected to fail.

**Cost.** A worker that keeps or seeds a generator writes up to forty small files, and usually one or two. Each step looks through all of the script's objects.
A step with one task for each worker fails needlessly if each keeps the generator by which it has made a table.
