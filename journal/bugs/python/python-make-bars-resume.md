# A script that writes a Makefile and runs `make` cannot be resumed

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). The script's looks at its own files no longer count, and the test passes. The rest of this page is about d638dbd3.

**Showed.** The unchanged script was refused: "the script has used sim, which the job has since changed". 0.2.0 resumed it.

**Found by.** An independent test of the clients.

**Cause.** Not traced. It resumes if `sim` was built before the first launch, so a look at the absent target seems to count as a use.

**Was open.** No fix has been tried, since to excuse such looks would weaken the guard on [a script's own files](python-script-asks-for-its-own-file.md). Build before the script. No answer is wrong.

**Test.** `test_a_script_that_writes_a_makefile_and_runs_make_can_be_run_again`, in `python/tests/test_around_steps.py`, is expected to fail.

**Cost.** None.
