# The loss of one host discards the whole wave

**Showed.** With a host lost every 5 s, 250 hosts made no output in 200 s. A lone host that was struck every second never finished either.

**Found by** the benchmarks, and [the twelfth check](../twelfth-check.md).

**Cause.** A loss ends the epoch, and with it all that reducers have done in the wave under way. Waves [shrink with the time between losses](../streams-of-failures.md), but never aim at less than a second, and planning and a new epoch take time too.

**Open.** Keep a wave's finished ranges across epochs, and admit returning hosts in batches. That touches fencing and exactly-once, and is not built. [An earlier attempt](../cells.md) was removed.

**Test.** Expected to fail: `known_issues::losses::what_the_other_hosts_have_reduced_outlives_the_loss_of_one`, and `pacing::tests::waves_shrink_to_fit_between_losses_that_come_every_second`.
