# A rerun deletes in a folder that is no longer the job's

**Showed.** A finished job's state folder was moved, and another job took the old name. A rerun of the first deleted the second's sealed
output. A rerun also deleted in a hidden folder beside the output that another account had made after the job's end.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The clean-up went to the path in the seal, and did not ask whose folder was there now.

**Fix.** It goes to `out` in the state folder that it was given, or to the hidden folder of that very path, if that is the user's own.
A sealed folder that has been deleted is not made again anywhere else either.

**Test.** `state_folder::a_state_folder_that_has_been_moved_deletes_nothing_where_it_was`, and
`a_rerun_deletes_nothing_in_a_hidden_folder_that_another_account_has_made`.

**Cost.** If the state folder is moved before the clean-up has ended, its hidden folder is left.
