# Colleagues were shut out

**Showed.** The files of an output did not get the group or the default ACL of the empty folder that it replaced. And `chmod g+rx` on a Python job's state folder did not let colleagues use `status`.

**Found by.** An independent test.

**Cause.** Files inherited from the output's parent, and never from the output. Each step's state folder was made private, though it lies in a private one.

**Fix.** [The one rule](../../access.md). A step's state folder is open to those whom the umask lets read but not write.

**Test.** `outputs_and_deliveries_are_as_open_as_files_made_by_hand_and_stay_closed_when_replaced`, in `crates/cli/tests/processes/access.rs`. `one_chmod_lets_colleagues_see_the_status_of_any_kind_of_job`, beside it.

**Cost.** Each host makes and removes one more file as a Python step starts.
