# A resume missed a constant that only a query named

**Showed.** A function called `df.query(FILTER)`, where `FILTER` was `"depth >= @MIN_DEPTH"`. After an edit of `MIN_DEPTH`, a resume mixed both values. So did a dict in `T.format(**globals())`.

**Found by.** An independent test of the clients.

**Cause.** Only the function's own strings were searched for variables.

**Fix.** So are those of its variables, of `shared` and of the tasks, if the function can look a variable up by name.

**Test.** `test_a_constant_counts_that_only_another_variables_text_names` in `python/tests/test_script_inputs.py`.

**Cost.** One search of each different string among the tasks.
