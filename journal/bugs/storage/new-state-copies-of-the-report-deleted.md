# The last clean-up deleted a user's copies of the report

**Showed.** `report.json.1`, `report.json.20250131` and `report.html.bad` were gone from the state folder after a rerun.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The clean-up took any ending of hexadecimal digits for that of [a draft](new-state-kills-leave-drafts-and-probes.md).

**Fix.** A draft's random ending always has 16 digits, and only such a name is deleted.

**Test.** `state_folder::the_drafts_and_probes_that_kills_leave_are_deleted_at_the_end_and_by_a_rerun`.

**Cost.** None.
