# `logstep index` barred the resume of a job that needs no index

**Showed.** A job of gVCFs was stopped, and somebody indexed the reference. The resume was refused, and `--overwrite` read every sample again.

**Found by.** An independent test, at 460e999b.

**Cause.** The index, and whichever files had the reference's letters, were inputs of all tasks.

**Fix.** A plan that aligns nothing marks them as unused, and depends on the reference's digest alone. See [one key](../../one-key.md).

**Test.** `one_key::an_index_that_no_sample_needs_may_come_and_go`.

**Cost.** None. A sheet that has reads to align beside its gVCFs still does all again for another index.
