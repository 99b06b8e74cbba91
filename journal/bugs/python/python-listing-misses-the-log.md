# A step failed if a task listed the folder of the script's log

**Showed.** Under `python job.py >res/run.log`, a task searched `res/*.txt`. The step failed after all its work, since `res` "now has the entry run.log".

**Found by.** An independent test of the fixes.

**Cause.** A worker's watcher ignores the log that the worker has inherited, and so left its name out of the listing. The last check lists the folder without that watcher.

**Fix.** The listing keeps that name.

**Test.** `test_but_all_may_list_the_folder_of_the_scripts_log` in `python/tests/test_whole_job.py`.

**Cost.** None.
