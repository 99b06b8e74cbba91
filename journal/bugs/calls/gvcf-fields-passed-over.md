# A gVCF's `FT`, `LEN`, `LAA` and `PGT` were passed over

**Showed.** With status 0, a genotype that had failed in `FT` passed, a block of VCF 4.5 covered one base or too many, `LAD` and `LPL` became `0,0` and `99,0,99`, and GATK's phase was lost. So was phase without a `PS`, or with a name for one.

**Found by.** An independent test.

**Cause.** The parser knew nine keys of FORMAT, and took the rest for notes.

**Fix.** It reads them all (`import/record.rs`), and `import/phase.rs` names any set by a position.

**Test.** Four in `import::tests`, from `a_blocks_len_takes_the_place_of_its_end_and_other_samples_lines_say_nothing` on.

**Cost.** See [the times](../../gvcf-meaning.md#time).
