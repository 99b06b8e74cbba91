# A sample that was called again lost to its older evidence

**Showed.** `--reuse release1 --reuse again --mix-callers` took the calls of 0.2.0.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** Among equals, the first won.

**Fix.** This build's version wins, and then the newest.

**Test.** `superseded::a_sample_that_was_called_again_beats_its_evidence_of_an_older_caller`.

**Cost.** None.
