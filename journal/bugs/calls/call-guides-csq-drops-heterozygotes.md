# The guide's `bcftools csq` command hid heterozygous stop codons

**Showed.** 51 of 271 heterozygotes got no consequence.

**Found by.** An independent test of 0.2.0.

**Cause.** `--phase s` skips unphased ones, and a lone heterozygote is written `0/1`.

**Fix.** The guide says `--phase a`, and what that assumes.

**Test.** `phase::the_guides_command_finds_the_consequence_of_a_heterozygote_without_phase` runs the commands as the guide has them.

**Cost.** None.
