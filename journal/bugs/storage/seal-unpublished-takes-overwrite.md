# Between the seal and the rename, an edit took `--overwrite`, and `undo` was refused

**Showed.** All hosts were killed just after the seal. There was no output, and yet a new order of the sheet was refused without `--overwrite`.
And when a note in the old output kept a mistaken `--overwrite` from publishing, `undo` said that what it had replaced was gone.

**Found by.** Two independent tests.

**Cause.** Both took the seal for the job's end, since any host that wakes may still publish it.

**Fix.** Both now withdraw the sealed folder, as the last check does with a damaged one. Only one rename of it can succeed, so no late host publishes it.

- A changed command is planned as for a stopped job (`History::reopen`). It withdraws the seal last of all, once the saved work allows the edit, the earlier run shows no life and, of several hosts, another finds the same.
  So a mistyped command costs no more than it would have a moment before the seal.
- `undo` refuses while it can reach a publisher. Otherwise it puts back an old output that was moved aside. The last check has deleted the CRAM files' saved names, so those are kept from the withdrawn folder (`output/discarded`).
- The last check spares the parts that only an overwritten, unfinished job has (`cleanup::files_for_undo`). Those that it shares with the output come back from the withdrawn folder.

**Tried, and taken out.** Withdrawing the seal for an edit under `--overwrite` too. A publisher that was paused out of reach then woke, and moved the old output aside (`overwrite::a_run_that_is_paused_at_any_step_harms_no_later_one`). Only a rename that has been carried out fences it.
So such an edit gets what it would a moment later: the sealed output is published, and then replaced. Without that option, it gets what it would a moment sooner: a job that replaces an output asks for `--overwrite`.

**Test.** `unpublished.rs` among the process tests.

**Cost.** After an `--overwrite` of unfinished work, the publisher reads the manifests of both runs' files.
