# A new work folder, or a move with absolute paths, cost a campaign all its work

**Showed.** Nextflow made the index again in a new work folder, and `--overwrite` discarded 968 of 968 tasks. A moved campaign whose sheet had absolute paths lost all too.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** The index's files were compared by path, though the plan has their checksums. Listings and receipts did not follow a move.

**Fix.** A shared file with the same name and checksum is the same input. A listed file may have come along from any place where the job was planned, and its receipts hold at each such path that exists.

**Test.** `an_index_in_a_new_work_folder_costs_no_saved_task` and `a_moved_campaign_whose_sheet_has_absolute_paths_keeps_its_work_and_sees_an_edit`, in `examples.rs`.

**Cost.** In a copy of such a project, an edit of the original's lanes counts as a change too.
