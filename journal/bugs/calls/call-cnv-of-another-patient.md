# `--cnv` gave a patient another patient's event

**Showed.** One patient lacked 100-200 kb, and another 145-245 kb. Together they had one precise record, with `0/1:1:99` for both. Of two 10 kb deletions that shared 6 kb, one vanished.
A man who kept 30% of Y had `CN` 0 for all of it, and one person's nested deletions became one.

**Found by.** Two independent tests of 0.2.0.

**Cause.** Events that overlapped by half were one locus, however well their ends were known. An event's copies were a mean that took in the events within it. Frequencies and a bias were learnt from the cohort.

**Fix.** Each sample's events and copies are now settled from its own reads (`copies/events.rs`), with an interval for each end: 125 bases about a breakpoint, or else Chernoff's bound for its depth.
Events share a record only if both intervals meet, and a sample carries one record for each event. The learning is deleted. At another's locus, `CN` is missing if it changes along the way.
A contig without any reads, such as a decoy, is no longer a deletion.

**Test.** `copies::overlapping_and_nested_events_are_called_as_in_each_patient_alone`, and `ends_that_are_known_from_depth_alone_lie_within_their_stated_intervals`.

**Cost.** An event that is too faint to be found alone is no longer called where others have it. That sample gets `./.`, with its likeliest `CN`.
On seed 73519 of `bench/copies`, recall fell from 99.1% to 96.8%, and from 98.3% to 93.8% under 5 kb. Neither version makes a false call.
