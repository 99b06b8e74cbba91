# A sample's list of files lay outside `--memory`

**Showed.** One sample of 100,000 paired lanes took a node to 181 MiB under `--memory 64MiB`. One of 150,000 files took a node of 32 MiB to over 120 MiB.

**Found by** [the measurement along each axis](../memory-axes.md).

**Cause.** Four steps held several hundred bytes for each file of a sample: its listing, the search for twin lanes, the sorting of its receipts for its evidence, and `provenance.json`.

**Fix.** The receipts stay encoded, and are decoded 128 files at a time (`archive/contents/stored.rs`). Twin lanes are found by sorting. The listing makes no copies, and the provenance names at most 32,768 files of a sample.
That leaves under 300 bytes a file in the listing, and 1.1 to 1.4 KB, for which 1.8 are allowed, where files are compared with evidence. A sheet for which that would pass `--memory` is refused before the launch, with the memory that it needs.
A node of 1 GiB takes a sample of three million files, or of 600,000 with `--reuse`.

**Test.** `memory::a_sample_of_very_many_lanes`, which also follows the refusal's advice, and `the_parts_have_the_bytes_of_the_whole`.

**Cost.** A sample's receipts are decoded four times. The estimate is for paths of the usual length, and counts neither samples of up to 32,768 files nor files that the sheet names one by one.
