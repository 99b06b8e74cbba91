# A few errors of storage failed the loading of the shared files

**Showed.** In the simulator, errors that passed within a second failed a host that was reading a shared file, or making its links in the state folder.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Those calls were made once or twice, with no pause.

**Fix.** They are repeated for four seconds, as other calls are.

**Test.** `unreadable::a_short_outage_while_the_shared_files_load_fails_nothing`, and `a_short_outage_while_the_links_to_the_shared_files_are_made_fails_nothing`.

**Cost.** A lasting error shows four seconds later.
