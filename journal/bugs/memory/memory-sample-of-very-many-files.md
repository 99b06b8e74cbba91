# A sample's list of files lay outside `--memory`

**Showed.** One sample of 100,000 paired lanes took a node to 181 MiB under `--memory 64MiB`. One of 150,000 files took a node of 32 MiB to over 120 MiB.

**Found by** [the measurement along each axis](../../memory-axes.md).

**Cause.** Four steps held several hundred bytes for each file of a sample: its listing, the search for twin lanes, the sorting of its receipts for its evidence, and `provenance.json`.

**Fix.** The receipts stay encoded, are sorted in runs on storage, and are decoded 128 files at a time (`archive/contents/stored.rs`). The shuffle sorts the hashes that show twin lanes. The listing holds a path and a stamp for each file, and the provenance names at most 32,768 files of a sample.
A comparison with evidence reads its records as it needs them. That leaves about 200 bytes a file, with `--reuse` or without, for which 360 are allowed. A sheet for which that would pass `--memory` is refused before the launch, with the memory that it needs.
A node of 1 GiB takes a sample of three million files. A first fix left 1.1 to 1.4 KB a file under `--reuse`, and its test failed now and then: see [the figures](../../pinned-sheets.md#memory).

**Test.** `memory::a_sample_of_very_many_lanes`, and `the_parts_have_the_bytes_of_the_whole`.

**Cost.** A sample's receipts are decoded four times. The estimate is for paths of the usual length, and counts neither samples of up to 32,768 files nor files that the sheet names one by one.
