# Reads that no run has seen, or that no record names, cannot be missed

**Showed.** An independent test, at 460e999b, got two wrong answers with status 0.

- A was called from another person's reads. The right ones took their place, and were archived before any run saw them. `pin` then gave A the old evidence.
- A sample was withdrawn, and all its records were deleted. It lost two lanes, and was put back with a pattern. It was called from half of its reads.

**Cause.** In each case the folders and the sheet hold just what they do in the sound case: reads that were called and archived, and a new patient.

**Considered.** `pin` could ask for the archive's checksums or a name under `was` for every sample that has no reads left, and `call` for `lanes` whenever a pattern joins a cohort.
Each would refuse the first example of its guide, and the user who had made the mistake would give the same word. Neither was built. What `pin` can see, [a rival under another name](../samples/pin-passes-over-a-correction.md), is now refused.

**Meanwhile.** Compare the checksums in `evidence/provenance.json` with the archive's, and give `lanes`.

**Tests.** `pin_does_not_take_evidence_of_reads_that_were_replaced_and_archived_unseen` and `a_sample_that_is_put_back_without_a_lane_is_refused_though_no_record_is_left`, in `known_issues::inputs`.
