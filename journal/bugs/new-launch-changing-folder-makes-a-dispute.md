# Files that come and go in an input folder pass for a difference of mounts

**Showed.** The hosts' tables of mounts differed harmlessly. Another program's scratch files in the input folder stopped the job, and so did a file that came as it was planned. The same command was then refused until `touch dispute-overruled`.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md) and of [disputes](new-launch-dispute-forgotten.md), which caused it.

**Cause.** Hosts count at different moments, and a dispute ends only once the very same inputs are found.

**Fix.** Before the census stops the job, the finder and the controls count three more times, in turns. If the difference goes away, that table is asked again later, and the output waits for that.
An error, or a recount of over 5 s, leaves the difference standing: the output does not wait for ever, and a wrong answer would be worse.
A dispute over the plan now keeps the finder's table of mounts. If inputs have only been added, it ends once hosts with that table agree with the new plan.

**Open.** A file that comes just as the hosts plan or list still stops that launch, and so may scratch files if a count takes seconds. The next launch needs the user's word if it finds less,
or if the dispute was over a listing or a count, whose records have no table. No work is lost.

**Test.** `census::a_file_that_is_gone_by_the_time_the_others_count_does_not_stop_the_job` and `views::or_once_a_host_with_its_finders_mounts_agrees_though_a_file_has_come`.
Expected to fail: `known_issues::inputs::a_dispute_over_lanes_ends_once_all_its_hosts_agree_though_a_lane_has_come`.

**Cost.** A true difference stops the job up to 5 s later. The file `dispute` ends with a few more bytes, which older builds pass over.
