# A count walked every path through folders that link to each other

**Showed.** One host's mount had eleven such folders. It was still counting after 20 s, with 560 MB, and the output waited 30 s for it.

**Found by.** A tester of [the count that goes on past a refusal](new-launch-count-stops-at-a-refusal.md), which caused it.

**Cause.** The walk knew only the folders above it. That was enough while the first loop ended it.

**Fix.** Once it has met a loop, it enters each folder only once. A link to any folder that holds it, such as `/`, is a loop at once.

**Test.** `late_looks::a_look_ends_though_folders_link_to_each_other_or_to_the_root`.

**Cost.** After a loop, the path of each folder is kept.
