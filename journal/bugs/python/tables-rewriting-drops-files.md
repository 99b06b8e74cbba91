# `write="parquet"` dropped the functions' own files

**Showed.** After a left join with one miss, the output had none of the reducers' 20 reports, and `verify` passed. And a script that caught the `TypeError` for unlike files published those.

**Found by.** An independent test of the clients.

**Cause.** The step that gives all files one schema became the last, and carried nothing else. The step before it already counted as the last while its files were compared.

**Fix.** That step's `map` copies the other files. A step counts only once `run` returns it.

**Test.** `test_the_functions_own_files_are_kept_when_the_tables_are_written_again` and `test_refused_files_are_not_published_by_a_script_that_goes_on`.

**Cost.** Those files are written twice.
