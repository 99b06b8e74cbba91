# Some errors of storage still passed for answers, and `demo` deleted calls that were not its own

**Showed.** Each was found by reading, and four are shown by tests.

- A launch that could not delete the marks of files that had varied went on, and its resume would have missed an edit of those. One that could not delete `dispute-overruled` let it settle the next dispute too.
- A failed look at the secret meant that the state folder was no copy. A failed listing of that folder meant that few files were unreadable, and so that one was damaged.
- In Python, `os.path.isfile` left a module out of the comparison, and a file out of the notes of what the script or a call had written. Notes of moved folders were dropped at one error.
- `simulate` overwrote a `ref.fa` that it had failed to look at. `demo` deleted any `calls` in a folder that `simulate` had once written in.

**Found by.** The author, going through the looks at storage and the deletions once more.

**Cause.** The forgiving forms of the calls.

**Fix.** Each error is now tried again, ends the command with its cause, or counts as an outage. `demo` leaves a mark of its own.

**Test.** `call::the_demo_deletes_no_calls_but_its_own`, `call::simulate_overwrites_nothing_that_it_cannot_see`,
and `test_a_module_that_cannot_be_looked_at_is_not_left_out_of_the_comparison`. The others have none. The test of the marks that cannot be deleted went when `stream` got [a watcher](../../watching-jobs.md).

**Cost.** The folder of an earlier version's demo must be removed by hand.
