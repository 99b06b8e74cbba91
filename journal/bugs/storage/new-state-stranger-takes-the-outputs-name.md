# Another account's empty folder cost a job all its work

**Showed.** In a sticky scratch folder, someone made an empty folder with the output's name. The job did everything, and the last rename failed in every launch.

**Found by.** A tester, from another account.

**Cause.** An empty folder counted as free, whoever owned it.

**Fix.** One that the user cannot replace is refused before any work. If the name is taken later, the error says where the finished output lies, so that it can be moved by hand.

**Test.** `state_folder::an_empty_output_that_the_user_cannot_replace_is_refused_before_any_work`.

**Cost.** Where a mount maps owners, the user's own empty output in a sticky folder has to be removed first.
