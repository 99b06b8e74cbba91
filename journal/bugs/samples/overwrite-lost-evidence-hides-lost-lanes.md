# Lost evidence hides that lanes are gone

**Showed.** A purge took some lanes, and the sample's evidence or the manifest. `--overwrite` called it from the rest, and replaced a CRAM of 12,882 reads with one of 6,442.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** Evidence that could not be read counted as none.

**Fix.** The job then goes by `provenance.json`, and without that the engine goes by the job's listings. If neither knows, the sample is called from what is there, and [the guard at the deletion](../../last-copy.md) keeps its old CRAM.
Refusing whenever evidence is lost was rejected: a purged output whose lanes are all there must still be remade.

**Test.** `choice_of_evidence::lost_evidence_does_not_hide_that_lanes_are_gone`, and `last_copy::an_old_output_that_cannot_be_read_is_kept`.

**Cost.** None while the output is whole.
