# A resume fails once its `--reuse` is gone

**Showed.** `status` showed the reused samples as done, so their batch was deleted. The job could then not be finished.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The plan opened every output of `--reuse`.

**Fix.** If that fails, what the missing outputs had is taken from the saved plan (`Job::plan_by_saved`), so saved samples stand as for archived lanes.

**Test.** `choice_of_evidence::a_resume_needs_nothing_of_an_output_whose_samples_it_has_saved`.

**Cost.** The output is still needed for a sample whose lanes are there, since they are compared with it, and for a CRAM that is not delivered, which is linked only at the end.
