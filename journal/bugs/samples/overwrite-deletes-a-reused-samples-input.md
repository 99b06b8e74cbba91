# `--overwrite` deletes the CRAMs that the sheet names

**Showed.** Samples were called again from their delivered CRAMs. Adding `--deliver --overwrite` to that finished job deleted those.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The safeguard went through the listed items, and a reused sample's item has no lanes.

**Fix.** It also goes through all that the job finds for its sources.

**Test.** `last_copy::a_cram_that_the_sheet_names_stays_though_its_sample_is_reused`.

**Cost.** A launch that replaces something resolves each lane's path once more.
