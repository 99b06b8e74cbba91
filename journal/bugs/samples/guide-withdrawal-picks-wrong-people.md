# The guide's withdrawal kept the patient, or dropped others

**Showed.** With a list saved on Windows, nobody was removed. Withdrawing `HB-12` also dropped `HB-12-M`. Both ended with status 0.

**Found by.** An independent test.

**Cause.** `grep -vwFf` matches words anywhere in a row, and takes `\r` for part of a name. No test ran the guide.

**Fix.** `awk` compares the whole first column, whatever the line endings, quotes or byte order mark. A name that matches nobody spoils the sheet on purpose, so that no release is made from it even if the status is ignored.

**Test.** `crates/cli/tests/processes/consortium.rs` runs the guide's commands as they stand.

**Cost.** The command is long. A script would be clearer, but `pip` installs no examples.
