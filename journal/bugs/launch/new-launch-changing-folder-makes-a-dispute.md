# Files that come and go in an input folder pass for a difference of mounts

**Showed.** The hosts' tables of mounts differed harmlessly. Another program's scratch files in the input folder stopped the job, and so did a file that came as it was planned. The same command was then refused until `touch dispute-overruled`.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md) and of [disputes](new-launch-dispute-forgotten.md), which caused it.

**Cause.** Hosts count at different moments, and a dispute ends only once the very same inputs are found.

**First fix,** since deleted. Before the census stops the job, the finder and the controls count three more times, in turns. If the difference goes away, that table is asked again later, and the output waits for that.
An error, or a recount of over 5 s, leaves the difference standing: the output does not wait for ever, and a wrong answer would be worse.

**What that left.** A file that comes just as the hosts plan or list still stops that launch, and so may scratch files if a count takes seconds. The next launch needs the user's word unless it finds the very same. No work is lost.

We built a way out, and took it out again: a dispute kept its finder's table of mounts, and ended once hosts with that table agreed on a plan that seemed only to have grown.
A tester mounted a wrong export at the same place, added two files elsewhere, and got an output without the disputed folder. A table does not say what is mounted, and sums do not show that nothing is missing.

Files that keep moving from one input folder to another also stop the job, far more often since [folders are compared one by one](new-launch-outvoted-by-count.md): each count has more in the first than any later one.
No fix was built. To pass over a finder whose own counts change would let any busy folder hide a missing mount, which is a wrong answer.

**Fix.** Before the launch, [a difference of names](../../frozen-names.md) counts only once it is the same in two rounds. After it, a further name is held against a member by itself, and
is only named if that one has it too. A dispute is kept as names, so it ends when those are found, whatever else has come.

**Test.** `late_looks::a_dispute_ends_once_all_its_hosts_agree_though_a_file_has_come` and the two after it, and `a_file_that_comes_as_the_hosts_look_does_not_stop_the_job_whether_it_stays_or_not`.

**Cost of the first fix.** A true difference stops the job up to 5 s later.
