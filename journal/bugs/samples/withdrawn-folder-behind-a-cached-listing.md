# Sound work was done again behind a cached listing

**Showed.** One file of a sealed folder was damaged, and an earlier epoch had withdrawn the folder. A client that kept its listing did not find it, so the work behind all its sound files was done again.

**Found by.** Fresh seeds of the simulator.

**Cause.** Only the folder of the phase before was looked up by its name.

**Fix.** Whoever withdraws a folder first notes its name in `plans/withdrawn`.

**Test.** `appending::a_client_that_keeps_its_listing_does_not_lose_the_sound_files_of_a_withdrawn_output`.

**Cost.** One small file for a withdrawal, and one read for each part that has lost its name.
