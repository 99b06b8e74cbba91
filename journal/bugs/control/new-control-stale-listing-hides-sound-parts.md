# Sound files of a withdrawn output were made again

**Showed.** In the simulator, one file of a sealed output was damaged, and the work behind a sound one was done again too.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A node looked for the withdrawn folder in a cached listing that was older than the withdrawal.

**Fix.** It has the cache ask the server first.

**Test.** `appending::so_it_does_after_the_seal_though_a_cached_listing_hides_the_withdrawn_folder`.

**Cost.** One request for each file that is recovered.
