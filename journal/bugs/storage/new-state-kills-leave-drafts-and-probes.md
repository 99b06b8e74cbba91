# Kills leave drafts and probes in a finished state folder

**Showed.** After hosts had been killed, a finished state folder held `*.probe` folders in `log`, and drafts such as `report.html.9f3c` at its top.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each is deleted by the process that made it. Sweeps went only through the folders of saved work.

**Fix.** The last clean-up, and that of a rerun, also deletes the probes in `log`, in `listings` and beside the output, and the drafts of the report, the heartbeat,
`waiting` and the secret. It goes by their exact names. A writer that is still alive, and loses its draft, writes again or does without.

**Test.** `state_folder::the_drafts_and_probes_that_kills_leave_are_deleted_at_the_end_and_by_a_rerun`, and the one after it.

**Cost.** Two more listings at the end.
