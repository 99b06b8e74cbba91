# An exported function wrote wrong bytes if a sourced file called it

**Showed.** With `work() { sed s/a/é→/; }` exported, and `work` in a file that `--map` sourced, the output had two other bytes for those five, with status 0.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** In text that is rewritten as it runs, each character stands for a byte. The function's definition was put in front as UTF-8, so each of its characters was cut to a byte.

**Fix.** The definition is taken byte by byte too. One that is not UTF-8 used to run without checks, and is refused.

**Test.** `streaming::an_exported_function_keeps_its_accents_if_a_sourced_file_calls_it`.

**Cost.** None.
