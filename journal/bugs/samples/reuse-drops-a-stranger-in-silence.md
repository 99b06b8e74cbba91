# A correction under another name was passed over

**Showed.** With the reads archived, a top-up or a correction had another sample name or patient than the sheet. The older evidence won, with status 0. So did evidence of 0.1.0 against a correction with other rows.

**Found by.** An independent test of the operator's tools, at c0dd2313.

**Cause.** Evidence that may be somebody else's was dropped before the choice, as soon as any other had the rows. A delivered folder kept a patient's mistyped name through `--overwrite`. Rivals by other rows needed paths, which 0.1.0 did not record.

**Fix.** The job refuses if such evidence would upset the choice (`campaign/renames`). So it does for a kept folder's.
`--overwrite` delivers a folder again for a new patient. Evidence without paths is compared by its inventory.

**Tried, and taken out.** Passing over evidence with both another name and another patient, if its output is the older, as when a path is used again. An independent test got the wrong patient from that:
a release had pseudonyms, and was made again after its batch had been corrected.

**Test.** The last two of `superseded.rs`, and `upgrades::a_correction_with_other_rows_is_a_rival_of_a_finished_campaigns_evidence`.

**Cost.** If one path has held two samples that are now archived, their outputs cannot be reused in one command.
