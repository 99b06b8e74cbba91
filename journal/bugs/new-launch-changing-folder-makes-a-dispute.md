# Files that come and go in an input folder pass for a difference of mounts

**Showed.** The hosts' tables of mounts differed harmlessly. Another program's scratch files in the input folder stopped the job, and so did a file that came as it was planned. The same command was then refused until `touch dispute-overruled`.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md) and of [disputes](new-launch-dispute-forgotten.md), which caused it.

**Cause.** Hosts count at different moments, and a dispute ends only once the very same inputs are found.

**Open.** No fix has been tried. The finder could count again before the job stops, but must still be heard if its folder only grows. The fixes stay, since the bugs before them were wrong answers. No work is lost.

**Test.** Expected to fail: `known_issues::inputs::a_dispute_ends_once_all_its_hosts_agree_though_a_file_has_come`. The stop for scratch files is a race, and has no test.

**Cost.** None.
