# A Slurm task waited for others that had been told to stop

**Showed.** Three of four tasks were signalled before they had met. The fourth was still waiting after five minutes.

**Found by** [the twelfth check](../../twelfth-check.md).

**Cause.** Half of the hosts must come, and one that left said nothing. The check had been changed to strike only once before the first epoch.

**Fix.** A host that is signalled before it is listed leaves an empty file where they meet, and the others need only half of the rest. The check strikes as it first did.
A host that is killed outright can leave none, nor can one of MPICH, whose launches have no names. If over half are lost so, the rest exit with an error after five minutes and four times `--start-wait`.

**Test.** `launchers::hosts_that_are_signalled_before_all_have_met_are_not_waited_for`.

**Cost.** Such a host takes up to a second longer to exit, or five if storage hangs.
