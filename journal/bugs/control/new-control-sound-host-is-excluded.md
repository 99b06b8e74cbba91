# A sound host is now and then excluded as slow

**Showed.** [A crawling file server](../../scale.md) served some writers and starved two others. [In the independent check](../../independent-check.md), a host beside two with bad links, of five, was given the rate of the slower one,
and one on a badly overloaded machine was outrun in planning. In the simulator, so is a planner whose retries of errors outside the state folder
[no probe has met](new-control-planner-excluded-for-errors-of-all.md). It breaks P35.

**Found by.** Those runs.

**Cause.** A host is judged by its real work, which others can slow.

Such a host loses its unsaved work, and returns once it passes its trial: after 11 s, in the first case. No answer is wrong.

**Fix.**

- Reports name up to four hosts to which a host's links lead. It is spared if all of those are slow towards more peers than it has. An earlier fix went by counts alone, and 50 bad links among 500 hosts then took six epochs to exclude.
- A planner that has waited out errors on any file system does not ask to be excluded.
- Storage that by chance damaged one host's files three times got it excluded as [one that spoils its writes](one-host-spoils-writes-fails-all.md). That now takes odds of 10,000 to 1: ten repairs among three hosts, and three among 101.
- A slow commit counted as stalled whenever another host's reducer did. It must now have used half of its own time.

**Limit.** While a server starves a host, or a planner waits for a processor, the judge gets the very measurements that a sick host gives. It could only wait longer, and so keep every sick host as much longer.

**Test.** `a_host_is_not_blamed_for_its_links_to_two_slow_ones` in the protocol's `judge`, `damage::tests::damage_is_held_against_a_writer_only_beyond_chance`, and `health::tests::a_slow_commit_does_not_count_as_stalled_beside_a_reducer_that_has`.
The planner's errors were shown only by a seed. Expected to fail, for the limit: `nor_for_a_server_that_starves_it_for_half_a_minute`, and
`membership::tests::a_planner_that_has_had_to_wait_for_a_processor_is_not_blamed_for_its_link`.

Three calm campaigns of 16 hosts on MooseFS, on 7 cores of a machine with a load of 130 to 160, each took one epoch and excluded nobody.

**Cost.** In a small cluster, a host that does spoil its writes costs up to 15 repairs instead of three.
