# One truncated lane kept the whole cluster idle under `--keep-going`

**Showed.** The first sample's R2 was cut short. No sound sample was aligned for minutes: 158 s for a lane of 127 slices on one host, and over 600 s on three.

**Found by** an independent test.

**Cause.** No slice after the cut can get its cursor. Each waited in line for it, caught up by itself, met the same damage, and was tried four times. A begun sample's slices are dealt first, so they filled all threads.

**Fix.** A failure now says how many tasks follow it in its sequence. Once a task has found damage, or two neighbours have ended in any error, the rest are stranded (`coordinator/health/breaks`). Nodes cancel them and give them back,
and none is dealt unless the task at the break succeeds after all. A sample that has a bad task gets threads only when no other sample has tasks to deal, which also covers one whose lanes are all bad.

Stranding them only at the verdict was considered. But the retries that lead to the verdict need threads, and on a cluster of up to 1,024 all of those are waiting in line.

**Test.** `bad_samples::one_verdict_covers_the_rest_of_a_lane_that_is_cut_short`, and `health::tests::the_rest_of_a_broken_sequence_is_recalled_until_the_task_at_the_break_succeeds`.

**Cost.** The sound samples of that case are delivered after 3 s. If two neighbouring slices fail for a passing cause, the later ones that were running are done again.
