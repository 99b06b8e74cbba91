# Repeated keys of 10 to 40 KB overflow a node

**Showed.** 1 GB of lines of 20 KB without a tab, each four times, took a node to 165 to 240 MiB under `--memory 64MiB`. 0.1.0 took 85.

**Found by.** An independent test.

**Cause.** Not profiled. By the code, a stored run's index has a whole key at each border within that key, and each thread reads whole indexes outside the budget.

**Open.** Not yet tried.

**Test.** `known_issues::memory::repeated_keys_of_twenty_kilobytes` is expected to fail.
