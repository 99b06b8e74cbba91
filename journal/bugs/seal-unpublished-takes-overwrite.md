# Between the seal and the rename, an edit took `--overwrite`, and `undo` was refused

**Showed.** All hosts were killed just after the seal. There was no output, and yet a new order of the sheet was refused without `--overwrite`.
And when a note in the old output kept a mistaken `--overwrite` from publishing, `undo` said that what it had replaced was gone.

**Found by.** Two independent tests.

**Cause.** Both took the seal for the job's end, since any host that wakes may still publish it.

**Fix.** Both now withdraw the sealed folder, as the last check does with a damaged one. Only one rename of it can succeed, so no late host publishes it.

- A changed command is planned as for a stopped job (`History::reopen`). It withdraws the seal last of all, once the saved work allows the edit, the earlier run shows no life and, of several hosts, another finds the same.
  So a mistyped command costs no more than it would have a moment before the seal.
- `undo` refuses while it can reach a publisher. Otherwise it puts back an old output that was moved aside. The last check has deleted the CRAM files' saved names, so those are kept from the withdrawn folder (`output/discarded`).

**Test.** `unpublished.rs` among the process tests.

**Cost.** With `--overwrite`, a changed command still publishes that output first, and then replaces it. An edit of a job that replaces an output needs that option, as it does before the seal.

**Open.** The last check deletes the parts of an unfinished job that was overwritten. So after the seal, `undo` goes back only to a finished job, and otherwise refuses.
