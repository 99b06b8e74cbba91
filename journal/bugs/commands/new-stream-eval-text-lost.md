# What `eval` or `source` was given could be skipped, with status 0

**Showed.** On a crowded machine, `odd_commands_give_bashs_answer` failed in 4 runs of 40: an `eval` had run nothing. The bug came
with the checks of such text, and was in no release.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The shell asks for the checked text with `printf ... >&197`, and logstep wrote the answer to that shell's stdout. If the
shell was held up just after its `printf`, its stdout was still that redirection.

**Fix.** The answer goes to a descriptor of its own, which is set before the question and never redirected.

**Test.** `streaming::what_eval_is_given_is_run_though_the_shell_is_held_up_as_it_asks_for_the_checked_text`.

**Cost.** None.
