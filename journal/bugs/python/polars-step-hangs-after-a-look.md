# A step hung once the script had used Polars

**Showed.** A step whose functions only called their tables' methods ran for 900 s without a word.

**Found by.** An independent test of the clients.

**Cause.** A fork lacks Polars' threads. The refusal went by the packages that a step's code names.

**Fix.** In such a fork, making or unpickling a Polars table raises that refusal. The guess for steps without a `map` is deleted.

**Test.** `test_a_step_that_only_meets_polars_tables_fails_once_the_script_has_used_polars`.

**Cost.** A step that only passes such tables on is refused too.
