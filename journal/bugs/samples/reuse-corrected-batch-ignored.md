# A finished release ignores a corrected `--reuse`

**Showed.** With the reads gone, `--reuse batch1b --overwrite` did nothing and exited 0, though that batch put a mix-up right. Dropping `--mix-callers` was ignored likewise.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** A finished job was judged by its own output alone.

**Fix.** It is held against each output of `--reuse` that is still there, unless it was made with that very one. Under `--overwrite`, a dropped `--mix-callers` is a change.

**Test.** `choice_of_evidence::a_finished_release_and_a_corrected_batch_are_rivals`, `a_finished_release_follows_a_batch_that_has_been_topped_up` and `dropping_mix_callers_has_overwrite_align_the_older_samples`.

**Cost.** A rerun reads the manifests of `--reuse`.
