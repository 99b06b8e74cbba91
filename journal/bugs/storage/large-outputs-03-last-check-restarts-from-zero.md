# After the seal, a failure left the last check to hosts that kept no progress

**Showed.** A sealed output that one host reads in 40 s never appeared in allocations of 25 s. Several hosts read all of it at once, and a leader that was reading steadily was taken for stalled.

**Found by.** The review of large outputs, at bc4a6a6.

**Cause.** The last check left no bookmarks. Hosts waited a fixed time for the one that checked. The leader counted its reading where its monitor did not look.

**Fix.** The nodes read joined files back [before the seal](large-outputs-02-assembly-restarts-from-zero.md), so the last check only looks at their dates. Where it must read a file after all, it leaves a bookmark for each stretch, which holds while the file bears the date that the job gave it. The checking host shows that its reading advances, and the
others wait for as long as it does. The leader counts in its node's traffic.

**Test.** `the_last_check_of_a_large_output_goes_on_from_an_earlier_one_unless_the_file_has_changed`, `a_small_output_is_read_whatever_its_bookmarks_say_and_a_false_one_is_removed`,
`a_verdict_is_awaited_for_as_long_as_the_last_check_advances` and `after_a_failure_past_the_seal_no_joined_file_is_left_to_read`.

**Cost.** [The window for silent damage](known-11-damage-after-the-last-reading.md) starts before the seal for joined files, as it does for linked ones. One host still reads joined files of up to 1 MiB,
and any that a node has found amiss.
