# A rerun took the refusal of the run before it

**Showed.** A finished job was refused on eight hosts for a missing input. The file was put back, and within 10 s some hosts still said that it was missing.

**Found by.** A tester of the fix that caused it, by which such a refusal counts only once eight hosts have made it.

**Cause.** A round was signed only for the last of those who had refused, so it served the others' next runs.

**Fix.** A verdict names them all, and the next round is signed for each.

**Test.** `rerun::tests::their_verdict_does_not_serve_the_next_run_of_the_first_of_them`.

**Cost.** Up to six more small files for such a round.
