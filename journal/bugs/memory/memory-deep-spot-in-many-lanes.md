# With `--cram`, a deep spot in a sample of many lanes overflowed a node

**Showed.** A sample had 10,000 lanes, each with 100 pairs in one spot. Under `--memory 128MiB` the node took 1,016 MiB. 0.1.0 took 103.

**Found by.** An independent test.

**Cause.** Each task lets a few pairs of a spot travel whole. The reducer held all their second mates until it reached their starts.

**Fix.** Once such mates take 2 MiB, the reducer shelves them by where they start, in a list that spills to the state folder, and takes them back in turn. To divide the allowance among the tasks would have made a sample's file depend on how it is cut, and still have left one pair for each of 10,000 tasks.

**Test.** `memory::a_deep_spot_whose_reads_come_in_very_many_lanes`.

**Cost.** Such a spot's mates may be written and read once more.
