# An upgrade discarded a campaign, and `--trust-dates` did not keep it

**Showed.** A campaign of 0.1.0 had a `library` or `platform` column, or an unlisted ALT contig. Under `--overwrite`, 0.2.0 discarded every task. After `touch` or `tar`, the changelog's `--trust-dates` did not help.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** 0.1.0 ignored those, and today's plan depends on them. `--trust-dates` needed the same nanoseconds, and that release had taken no checksums to fall back on.

**Fix.** Such work is refused, under `--overwrite` too, with its cause and a way to keep it (`planning/upgrade`). Under `--trust-dates`, a file that 0.1.0 has read stands if it has its size and its excerpts.
The folders of 0.2.0 are recorded and tested too, and format 10 has its schema.

**Tried first.** On paper: keeping those samples. Their duplicates and read groups would contradict the sheet, and reads on unlisted ALT contigs have lost variants.

**Test.** `upgrades.rs` and `upgrades/from_0_2_0.rs`.

**Cost.** The user has to rename the column, or finish the job with 0.1.0.
