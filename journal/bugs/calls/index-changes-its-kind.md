# The advice for a damaged index discarded a campaign

**Showed.** An index of `--no-minibwa` lost a file. The command that the error gave made one of the default kind, and the resume was refused, or discarded all under `--overwrite`.

**Found by.** An independent test.

**Cause.** `index` without an option meant the default kind, whatever was there.

**Fix.** It keeps the kind that is there. `--full` names the default. To print the option in the advice would have left the same trap after a copy.

**Test.** `an_index_that_is_made_again_keeps_its_kind_unless_another_is_named`.

**Cost.** A script that goes back to the default kind must give `--full`.
