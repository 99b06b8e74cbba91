# The report of an overwritten run stayed while the new one ran

**Showed.** `report.json` "appears only at the end" (P75). It was there all through a run with `--overwrite`, and after that had failed.

**Found by.** A tester of operations.

**Cause.** Only the next seal replaced it.

**Fix.** Whoever writes the page of an unfinished job deletes the report's other files, and a leader's host does so at once after a discard. If the job has ended meanwhile, it writes them again.

**Test.** `state_folder::the_report_of_an_overwritten_run_goes_as_the_new_one_begins`.

**Cost.** One listing of the state folder for each page.
