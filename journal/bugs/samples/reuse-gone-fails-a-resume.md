# A resume fails once its `--reuse` is gone

**Showed.** `status` showed the reused samples as done, so their batch was deleted. The job could then not be finished.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The plan opened every output of `--reuse`.

**Fix.** If that fails, what the missing outputs had is taken from the saved plan (`Job::plan_by_saved`), so saved samples stand as for archived lanes. Lanes that are still there must have their old names, sizes and dates. A reused CRAM is linked in the first stage, so it is saved with its sample.

**Test.** `choice_of_evidence::a_resume_needs_nothing_of_an_output_whose_samples_it_has_saved`, and the test after it.

**Cost.** Lanes that have been touched or copied since the output was made can be compared only with that output.
