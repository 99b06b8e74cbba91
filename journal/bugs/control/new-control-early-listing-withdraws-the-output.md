# A cached listing had a sound output withdrawn

**Showed.** A host took over after the seal, and withdrew the folder. It was made again.

**Found by** the author, in the simulator.

**Cause.** Its cache had a listing from before `checksums.tsv` was written. The last check took a file that opens, but is not listed, for deleted.

**Fix.** It lists the folder again for four seconds, and then looks at the dates once more.

**Test.** `sealing::a_cached_listing_that_lacks_a_file_is_no_damage`.

**Cost.** A deleted file that a cache still opens is found four seconds later. A listing that is cached for longer still costs a second assembly.
