# A later build stored other things under 4d26361e's numbers

**Showed.** In five ways, between 4d26361e and 460e999b.

- The earlier build's evidence was of an "unlisted" caller version, since its row had been replaced.
- Its evidence of gVCFs was reused with no word, and passed 56 false variants that a run from scratch filters.
- `--overwrite` on its finished cohort of gVCFs did nothing, with status 0.
- After a rollback, it finished a later build's release with no reads in `qc.tsv`.
- After a rollback, it called sound evidence damaged.

A sixth came up in mending those. The schema of format 12 had been traced from the later build, which had dropped `Question::Names`. So the table of a job whose tasks had listed `/tmp` did not decode.

**Found by.** An independent test.

**Cause.** The numbers were to be raised when a layout or a meaning changed, and only layouts were tested. A saved tally changed its meaning, and evidence gained two kinds of window.
Evidence of a gVCF named its caller and not the build that had read it, on the belief that reading has one right result.

**Fix.** 0.3.0 has state format 13, evidence format 5 and caller version 9. Evidence of a gVCF records the build's digest, and is held to the caller version as any other is. The corpus that defines a version now has a gVCF and kept alignments.
`--overwrite` reads the gVCFs of another version again. Where it would cost an alignment, it leaves the output and says why.

To keep the numbers honest, we weighed three checks:

| Check | Why not, or why |
| --- | --- |
| Checksums of what a corpus stores | There was one, and it stayed the same: the corpus had no contested stretch, gVCF or linked evidence. It finds only what somebody has thought of. |
| A digest of the modules that encode | The tally's meaning changed in its caller, not in its codec. |
| **No other build may write a release's formats** | It cannot miss. A new state format costs one generated schema. |

**Test.** `upgrades::numbers`, and `upgrades::recent` on folders that 4d26361e has made.

**Cost.** A rollback can resume no job that the later build has touched, and reuse none of its evidence, even where that would have been right. Evidence of gVCFs needs `--mix-callers` after an upgrade, or a second reading.
