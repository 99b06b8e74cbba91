# A stopped `--serial` run left patients' CRAMs in a hidden folder

**Showed.** After Ctrl-C or a kill, no later run named `.OUTPUT.serial-*`, so it outlived a withdrawal.

**Found by.** An independent test of the operator's tools.

**Cause.** Only the run itself knew that folder.

**Fix.** Every run that publishes the output names it beside the other kept folders, with the command that removes it (`output/replaced.rs`). It is not deleted unasked:
such a run has no log that could show it to be dead, and the folder may hold a replaced delivery, or the only CRAM of archived reads.

**Test.** `recovery::what_a_killed_serial_run_has_left_is_named_until_it_is_removed`.

**Cost.** None.
