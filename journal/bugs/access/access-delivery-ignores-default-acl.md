# `--deliver` ignored a default ACL

**Showed.** The destination had `default:other::---`, and the umask was 022. Any account read the delivered CRAMs.

**Found by.** An independent test.

**Cause.** A link was taken for as good as a copy whenever everybody could read it. That asked only who was shut out, and not who was let in.

**Fix.** Files are linked only if every account has the same rights either way, also in the folders that the destination has already. Each folder is then held to [the one rule](../../access.md).

**Test.** `outputs_and_deliveries_are_as_open_as_files_made_by_hand_and_stay_closed_when_replaced`, in `crates/cli/tests/processes/access.rs`. `a_destination_whose_group_makes_no_difference_still_gets_links` is the control.

**Cost.** Such a destination now gets copies, which take space. The launch says so.
