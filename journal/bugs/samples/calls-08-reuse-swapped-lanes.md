# `--reuse --cram` kept the old read groups when lanes swapped names

**Showed.** The copied CRAM differed from that of a run from scratch.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** Only the set of lane names was compared.

**Fix.** The digests of a sample's rows and of its files also say which has which lane. If that has changed, the sample is aligned
again, or refused if files are gone.

**Test.** `a_cram_is_not_copied_once_its_lanes_have_swapped_names`.

**Cost.** Three more numbers a sample in the manifest.
