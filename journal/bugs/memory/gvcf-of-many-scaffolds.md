# A gVCF of many scaffolds passed `--memory`

**Showed.** One file of 20,000 scaffolds took a node of 32 MiB to 127 MiB.

**Found by.** An independent test.

**Cause.** Each window at a contig's end waited in memory, unencoded, and each file had two hash tables of all contigs.

**Fix.** Those windows wait in a spool, and contigs are found in a sorted list of their numbers. The node now takes 29 MiB.

**Test.** `memory::a_gvcf_of_very_many_scaffolds`.

**Cost.** Such a file may spill.
