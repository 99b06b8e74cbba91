# A resume of 0.1.0's work mixed versions that 0.1.0 refused

**Showed.** A variable that was set or unset, another tool, `TZ`, an exported function or a large file gave a mixed output with status 0. In Python, so did a variable and a file of over 1 MiB.

**Found by.** An independent test.

**Cause.** Only small files and changed values were compared. Every other record passed.

**Fix.** `used/guesses` compares each kind of record, both ways. `_earlier_release.py` compares variables and sampled files.

**Test.** `upgrades::but_not_with_another_program_or_variable_than_that_release_has_noted`, and `test_used.py`.

**Cost.** Another locale needs `--host-var LANG` at the first resume.
