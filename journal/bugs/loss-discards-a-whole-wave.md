# The loss of one host discards the whole wave

**Showed.** With a host lost every 5 s, 250 hosts made no output in 200 s. A lone host that was struck every second never finished either.

**Found by** the benchmarks, and [the twelfth check](../twelfth-check.md).

**Cause.** A loss ends the epoch, and with it all that reducers had done in the wave under way. Waves [shrank with the time between losses](../streams-of-failures.md), but never aimed at less than a second,
and a new leader had to guess their size.

**Fix.** In the last stage, [finished ranges are saved while their wave goes on](../stints.md), and a call lasts at most a third of the time between losses. A later wave does only the rest.
Waves of any stage may now aim at a quarter of a second.

**Measured.** See [250 hosts](../scale-on-one-machine.md#250-hosts-and-a-loss-every-5-s). Eight hosts whose reducers need 20 s, with the leader killed every 5 s, took 56 s instead of about 100.
A lone host that was killed every second took 50 s for the same, and 45 s before, so the shorter waves gained nothing there. Each is one run.

**Limit.** A loss still costs the calls that are running, and the whole of a wave before the last stage. So nothing ends if losses come faster than an epoch opens and one key is reduced and saved.
[Reduces that outlive their epoch](../cells.md) were built and removed. They do not help a campaign: each sample's wave has a share on the lost host, whose reads were not saved.

**Test.** `repeated_losses.rs`, `slow_reducers::what_the_other_hosts_have_reduced_outlives_the_loss_of_one`, and `pacing::tests::waves_shrink_to_fit_between_losses_that_come_every_second`.

**Cost.** While hosts keep being lost, the output has more parts.
