# A lost listing and a repaired file stopped the job for good

**Showed.** Even with `--overwrite` it said to start again, which would lose the work of all other samples.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** That case was a plain error, and `--overwrite` acts only on refusals.

**Fix.** It is a refusal if the listing is damaged or gone, though not if storage has failed. `--overwrite` then
discards that one source.

**Test.** `an_overwrite_gets_past_a_listing_that_is_lost` in `crates/cli/tests/processes/views.rs`.

**Cost.** None.
