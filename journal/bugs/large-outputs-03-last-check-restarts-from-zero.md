# After the seal, a failure left the last check to hosts that kept no progress

**Showed.** A sealed output that one host reads in 40 s never appeared in allocations of 25 s. Several hosts read all of it at once, and a leader that was reading steadily was taken for stalled.

**Cause.** The last check left no bookmarks. Hosts waited a fixed time for the one that checked. The leader counted its reading where its monitor did not look.

**Fix.** The last check of a large output leaves a bookmark for each stretch, which holds while the file bears the date that the job gave it. The checking host shows that its reading advances, and the
others wait for as long as it does. The leader counts in its node's traffic.

**Test.** `the_last_check_of_a_large_output_goes_on_from_an_earlier_one_unless_the_file_has_changed`, `a_small_output_is_read_whatever_its_bookmarks_say_and_a_false_one_is_removed`
and `a_verdict_is_awaited_for_as_long_as_the_last_check_advances`. Expected to fail: `after_a_failure_past_the_seal_the_nodes_share_the_reading_of_joined_files`.

**Cost.** No epoch may follow a seal, so after a failure there one host still reads all joined files, at the speed of its own link. What an earlier launch has read of them is not read again,
so [the window for silent damage](known-11-damage-after-the-last-reading.md) starts for them as it does for linked files.
