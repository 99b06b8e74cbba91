# A leader with a bad link gets a sound host excluded

**Showed.** The simulator's old seed 276025. That was mended for silences in a shuffle, and not for others.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The leader's own host was blamed for silences only if over half of all nodes were silent, and it had half
itself.

**Fix.** It is also blamed if, of three hosts or more, all others are silent.

**Test.** `silences::tests`.

**Cost.** None.
