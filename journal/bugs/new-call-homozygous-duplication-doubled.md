# A homozygous duplication with a SNP in one copy is called at twice its length

**Showed.** Of 100 such duplications of 100 to 149 bases, 67 at 30x and 25 at 300x passed as a heterozygous insertion of twice the length.

**Found by.** A tester of the last fixes.

**Cause.** Probably [the fix for triplications](new-call-triplication-called-as-duplication.md): one haplotype with both spellings of the copy now explains both chromosomes, at the same depth. That was not proved.

**Open.** No fix has been tried. Above 100 bases, two duplications could be preferred. That fix was kept, since without it every triplication is wrong, and this takes a narrow range of lengths and a SNP.

**Test.** None yet, not even an expected failure. The tester's script showed it, and passed without the trigger.

**Cost.** None.
