# A delivered folder outlives swapped mates, or its own repair

**Showed.** After R1 and R2 were swapped, `--overwrite` left the old evidence and manifest. A CRAM that had rotted stayed, though a sound one had just been made.

**Found by.** The developers' own check, and an independent test, at 96c0ee4b.

**Cause.** The files' checksums were compared in any order, and the rows not at all. Only files with a new date were read.

**Fix.** With the same rows they are compared in order, and under `--overwrite` other rows are a difference. Before a new folder is dropped, the old one's files are read, unless both are links of one.

**Test.** `choice_of_evidence::a_delivered_folder_follows_mates_that_have_been_swapped`, and `a_delivered_file_that_has_rotted_gives_way_to_a_sound_one`.

**Cost.** One reading of a folder that has been made twice.
