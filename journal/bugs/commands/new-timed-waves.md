# Timed waves started reducers again and again, and shrank to one key

**Showed.** A reducer that takes 17 s to start was started three or four times, so a job with two flapping hosts ran out of time. With keys of over 15 s, waves shrank to one key, and 64 threads worked as one.
Evenly slow reducers still lost three times `--save-every`. A save came before the first shuffle, so a slow link was blamed on "slow storage".

**Found by.** The reproduction of an older bug, and an independent test at 52e3c77f. No release had it.

**Cause.** The first fix of [unsaved reducers](../open/save-every-ignores-reducers.md) sized each wave by the time of the last, from a thousandth of the bytes on.
A wave takes as long as its start and its slowest key, and neither shrinks with its bytes.

**Fix.** The last stage's waves are no longer timed, and no stage begins with a small one. [Its calls are ended instead](../../stints.md).

**Test.** `slow_reducers::a_reducer_that_is_slow_to_start_is_started_once`. `slow_hosts` and the test jobs are again as they were at 96c0ee4b.

**Cost.** See the other page.
