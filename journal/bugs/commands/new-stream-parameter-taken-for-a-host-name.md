# Some variables that a command names were not compared

**Showed.** A resume or a host with another `N` in `head -n $((N * 4))`, or another `$TEMP`, `$RANK`, `$HOST_GENOME` or `$PMID`, was accepted, and the output mixed both.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only names after a `$` were seen. Any name with a word such as `HOST` in it was taken for one that is bound to differ.

**Fix.** Names in `((...))` count. Only a name's last word can exempt it, and `RANK`, `NODE` and `TEMP` need more, as in `LOCAL_RANK`.
A bare `HOST` stays exempt, since tcsh and zsh set it to the machine's name.

**Test.** `variables::a_variable_is_frozen_and_compared_whatever_it_is_called`. For sums, `variables::a_variable_in_a_sum_is_compared_though_it_has_no_dollar_sign`.

**Cost.** A command that means `$RANK` or `$TEMP` to differ is refused, and told to write `$(printenv RANK)`.
