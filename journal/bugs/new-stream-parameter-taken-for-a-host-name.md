# Some variables that a command names were not compared

**Showed.** A resume or a host with another `N` in `head -n $((N * 4))`, or another `$TEMP`, `$RANK`, `$HOST_GENOME` or `$PMID`, was accepted, and the output mixed both.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only names after a `$` were seen. Any name with a word such as `HOST` in it was taken for one that is bound to differ.

**Fix.** Names in `((...))` count. Only a name's last word can exempt it, and `RANK`, `NODE` and `TEMP` need more, as in `LOCAL_RANK`.
A bare `HOST` stays exempt, since tcsh and zsh set it to the machine's name.

**Test.** `variables_count_in_arithmetic_and_if_their_names_may_be_those_of_parameters` in `jobs/stream`.

**Cost.** A command that means `$RANK` or `$TEMP` to differ is refused, and told to write `$(printenv RANK)`.
