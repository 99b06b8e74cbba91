# Evidence that was reused under another spelling forgets its first one

**Showed.** Back under the first spelling, a pattern had lost a file and the sample had a new row. It was called from 350 reads where its evidence had 3,200, with status 0 and the usual warning.

**Found by.** A tester of the last fixes.

**Cause.** The inventory keeps one spelling of each pattern, and a reuse replaces it.

**Open.** No fix has been tried. The inventory could keep both.

**Test.** None yet, not even an expected failure. The tester's script showed it, and passed without the trigger.

**Cost.** None.
