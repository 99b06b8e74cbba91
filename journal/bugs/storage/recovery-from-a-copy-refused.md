# With its reads archived, a campaign could not go on from the copy that was left

**Found by.** An independent test of the operator's tools.

| Showed | Cause | Fix |
| --- | --- | --- |
| `--overwrite --reuse backup` failed in every launch on a CRAM that the output had lost | The file was looked up again by its checksum, and the job's own came first | The first copy that is whole is taken, of evidence too |
| A withdrawal without `--cram` was refused, for the sake of CRAMs that had been archived | The guard went by the manifest | It looks for the file |
| After saved work was purged, `--deliver DIR --reuse DIR` said "no file matches" | The job's own deliveries were left out, as if their work were still saved | They are left out only while it is |
| An `--overwrite` that had saved its samples could not end once the old output was removed | Only an output of `--reuse` was allowed to go | So is the job's own, for a sample that has no other evidence and whose work is saved |
| `--reuse --cram` refused a kept CRAM that was in pieces | Only a whole file was looked for | The pieces are joined as they are copied |
| Reads that were archived between a launch and its listing failed the job | The launch knows only their names, so they may have been a correction | The refusal stays, and says to run the command again |
| After a move, "no file matches" for a sample that was renamed, or whose batch had its sheet in another folder | Neither its paths nor its name and rows are as they were | None can be safe: another folder may spell another person's files alike. The refusal now says to give the old absolute paths, which works |

**Test.** The first five of `recovery`, and `last_copy::a_discarded_cram_of_several_waves_is_kept_in_pieces`.

**Cost.** Where several outputs have the same evidence, the first one's files are checked before they are linked: all of a file of up to 16 MiB, and the end of a larger one.
