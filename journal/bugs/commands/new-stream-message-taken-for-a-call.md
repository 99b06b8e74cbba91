# `echo $MSG` was refused if the message began with a function's name

**Showed.** With `MSG='busy day'` and an exported function `busy` that uses `jobs`, `--map 'echo $MSG'` was refused before any work.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** `$MSG` may be a call, so the function that its first word names gets checks. One that cannot have them was refused, as if it were called.

**Fix.** Such a function is replaced by one that fails the attempt, as in a file that is sourced.

**Test.** `streaming::a_variable_may_name_a_function_or_call_it`. Such a function may now be called too.

**Cost.** A command that does call it by way of a variable fails in its first attempts, and no longer at planning.
