# A key that outlasts the leader, or its own node, is never reduced

**Showed.** With a host lost every 5 s, 250 hosts made no output in 200 s. A lone host that was struck every second never finished either.

**Found by** the benchmarks, and [the twelfth check](../../twelfth-check.md).

**Cause.** Any loss ended the epoch, and with it all that reducers had done in the wave under way. Waves [shrank with the time between losses](../../streams-of-failures.md), but never aimed at less than a second,
and a new leader had to guess their size.

**Fix.** In the last stage, [finished ranges are saved while their wave goes on](../../stints.md), and a call lasts at most a third of the time between losses. A later wave does only the rest.
Waves of any stage may now aim at a quarter of a second. Four things had still grown with the campaign, or shrunk without use:

- A new leader took an eighth of all that was left, and only slowly less. It now goes by the stage's last wave in the log, and halves that after every four epochs that save nothing.
- No wave was smaller than one sample of its survey, a thousandth of what was left. Its keys are now sampled again until they fit.
- A survey read the indexes of all groups that were left. It now covers two to four times what the wave can take.
- If one key outlasted a quarter of the gap, waves shrank until one thread had work. They no longer shrink once that gains no time, and in the last stage they keep a key for each thread.

The last stage has since been [dealt as ranges](../../errands.md#the-last-stage), which wait for no silent host, and need no shuffle once one has been cut off.

**Measured.** See [250 hosts](../../scale-on-one-machine.md#250-hosts-and-a-loss-every-5-s). Eight hosts whose reducers need 20 s, with the leader killed every 5 s, took 56 s instead of about 100.
A lone host that was killed every second took 50 s for the same, and 45 s before, so the shorter waves gained nothing there. Each is one run.
With `bench/many-hosts --hosts 250 --every 5 --slow-keys 3000`, on a machine with a load of 170 to 650, neither 0.2.0 nor a build just before 6ac0e018 ended in 600 s. In both, waves shrank to a few keys.
The last stage's key for each thread came of that, and has not been run to an end on 250 hosts.

A sample that needs at most half of the nodes now [has a team of its own](../../teams.md). Any other work goes to [the team of all](../../teams.md#the-team-of-all), which is halved while it keeps losing members.

**Open.** A lost leader still costs the calls that are running, and every wave before the last stage. So nothing ends if leaders are lost faster than an epoch opens and one key is reduced and saved.
The last stage stands still if every other node lives for less time than one key takes. With `stream` on four hosts, eight keys of 8 s, and the three other nodes killed in turn every 2 s, 3b6f95ff took 352 s for 32, and ended only once those hosts were excluded. Hosts that are replaced by fresh ones would never be, and that was not run.
The leader's node was idle, since it gets an errand last. To give it the ranges that keep being lost has not been tried: a key that takes its host down would then take the leader's, which alone can name that key.
[Reduces that outlive their epoch](../../cells.md) were built and removed. The team of all starts only while no node is silent, so it is not halved if one always is. A survey of the last stage still reads one index for each saved run.

**Test.** `coordinator/under_losses.rs`, which expects the case of long keys to fail, `repeated_losses.rs`, `slow_reducers::what_the_other_hosts_have_reduced_outlives_the_loss_of_one`, and `seeds::so_it_does_in_a_job_that_has_only_the_team_of_all`.

**Cost.** While hosts keep being lost, the output has more parts.
