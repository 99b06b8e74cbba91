# `stream` lost the files that the planning host could not see

**Showed.** One host saw part of the input folder empty. If it planned, the output lacked those files, and all exited 0.
It is also `known` 2.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** Only the planning host walked the folders.

**Fix.** One or two other hosts plan at the same time, and up to four if they differ (`launch/panel`). The plan that
most find is launched, and the others are excluded. A tie refuses the launch with both views. A launch that one host has
planned alone says so, and the first hosts to join it check it beside the work.

**Test.** `hosts_that_lack_some_or_all_inputs_stay_out`, `two_hosts_that_differ_stop_and_name_both_views` and
`a_plan_that_one_host_has_made_alone_is_checked_by_those_that_join` in `crates/cli/tests/processes/views.rs`. The
simulator's seeds from 10^12 on.

**Cost.** Planning reads two or three times as much, which for `stream` includes compressed inputs and all under
`--task-lines`. A launch waits for the slowest of those hosts, for at most three times the planner's own time and
`--suspect-after` (10 s at least). The launch's record has one more field.
