# A finished job whose lanes are gone fails its rerun

**Showed.** A plain rerun was refused, though with `--overwrite` it did nothing and exited 0.

**Found by.** [The twelfth check](../../twelfth-check.md), at 96c0ee4b.

**Cause.** There were two. Lanes that were gone as the job ran were excused only by today's `--reuse`. And once a realigned sample's lanes were archived, the job listed the older evidence in their place, which counted as a change.

**Fix.** The output says whether it was made with `--reuse`. A change of the listings counts only if the output does not stand.

**Test.** `choice_of_evidence::a_finished_job_needs_no_reuse_to_excuse_the_lanes_that_were_gone_when_it_ran`, and `a_release_never_goes_back_to_the_batch_that_it_has_corrected`.

**Cost.** None.
