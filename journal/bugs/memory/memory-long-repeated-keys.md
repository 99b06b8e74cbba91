# Repeated keys of 10 to 40 KB overflow a node

**Showed.** 1 GB of lines of 20 KB without a tab, each four times, took a node to 165 to 240 MiB under `--memory 64MiB`. 0.1.0 took 85.

**Found by.** An independent test.

**Cause.** A stored run's index had a whole key at each border that falls among that key's values. So it was nearly as large as the run, and each thread reads whole indexes outside the budget.

**Fix.** A border adds at most 64 bytes to what it shares with the one before. One that was cut short is marked, and a reader that cannot tell by it starts a block earlier.

**Test.** `memory::repeated_keys_of_twenty_kilobytes`, and `long_repeated_keys_keep_the_index_small_and_are_all_found` in `store`.

**Cost.** Where keys share a long start, a reader may take one more block for each 64 bytes of it. Runs that 0.2.0 saved keep their large indexes.
