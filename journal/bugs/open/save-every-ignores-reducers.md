# Finished reducers were not saved, whatever `--save-every` said

**Showed.** A Python job with `save_every="1s"` was killed after 500 of 600 reduce calls. All 500 ran again. A stop lost them too.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** What reducers had done was saved only as their wave ended, and only memory limited a wave until hosts were being lost.

**Fix.** [Stints](../../stints.md). A call of the last reducer ends at a key once it has had a third of `--save-every`, or when the job is stopped. Its part is committed while the wave goes on.
A wave of an earlier stage that outlasts `--save-every`, and 20 s, is given up for smaller ones. Only a Rust job's own `chain` can cause that.

**Tried first.** [Timed waves](../commands/new-timed-waves.md), which made other bugs.

**Reducers that read ahead.** Only a call that has returned can be saved, and `sort | slow` reads all its input at once. Such a call is now killed a stint after its last reading, and made again
[with fewer keys](../../stints.md#reducers-that-read-far-ahead). A quick one is never divided.
At first new files in `/tmp` counted as harmless, and so did logs under `--host-path`. An independent test had the next call take half of a cache for the whole, by either route.
Now only the temporary files of `sort`, `tac` and bash do, which remove their own. logstep once removed a private folder there, with other programs' files in it, and now deletes nothing.

**Open.** One that has changed a file or called a server is left to run, since a second call would do that twice. Its input cannot be taken back either, so the only bound would be to give it less beforehand.
But any key may be the first slow one, so that means one process for each key, for every reducer. Nor can a command be divided that fails on a part of its range, as `slow | grep rare` does, and
`--unwatched` hides whether it has effects. For all these, waves shrink after two losses until they are saved.

A key that never ends keeps that call's earlier keys unsaved, which is at most one stint of work.
A signal that reaches a `stream` command too, as Ctrl-C does, costs its running call. A signal to logstep alone costs nothing.

**Test.** `slow_reducers.rs`, `test_reducers_that_turn_slow_are_saved_as_they_go` in `python/tests/test_workers.py`, `named_outputs::so_they_are_if_calls_are_ended_early`,
and `appending::a_wave_that_outlasts_save_every_makes_way_for_smaller_ones_which_give_the_same_files`.
Expected to fail: `slow_reducers::and_as_little_if_such_a_reducer_keeps_a_log`.

**Cost.** A job whose last wave reduces for over a stint writes its map output to storage, and has a part for each thread and stint.
A reducer whose start, or slowest key, outlasts a stint runs for twice that before it is saved. A stop waits for up to 8 s for reducers to end.
One that reads ahead loses a stint of work in each wave. If its start or one key is slow, it loses up to about twice that time, and the bound grows by as much.
