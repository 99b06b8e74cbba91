# A dry run's advice did not always end a spill

**Showed.** With the `--memory` that a dry run had advised, one of two nodes on a busy machine still spilled. The test was then changed to one node.

**Found by.** A review of changed tests.

**Cause.** The advice took all nodes to map the same share, and allowed a fifth more. Of two nodes, one may map nearly all.

**Fix.** It also allows for one node that maps nothing.

**Test.** `cram::a_dry_run_foretells_the_traffic_and_what_avoids_a_spill`, on two nodes again.

**Cost.** It advises more memory for a few nodes, and about the same for many.
