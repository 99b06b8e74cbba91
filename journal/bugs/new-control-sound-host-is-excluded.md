# A sound host is now and then excluded as slow

**Showed.** [A crawling file server](../scale.md) served some writers and starved two others. [In the independent check](../independent-check.md), a host beside two with bad links, of five, was given the rate of the slower one,
and one on a badly overloaded machine was outrun in planning. In the simulator, so is a planner whose retries of errors outside the state folder
[no probe has met](new-control-planner-excluded-for-errors-of-all.md). It breaks P35.

**Found by.** Those runs.

**Cause.** A host is judged by its real work, which others can slow.

**Open.** Such a host loses its unsaved work, and returns once it passes its trial: after 11 s, in the first case. No answer is wrong.

- For the links, a fix was built and taken out. A slow host was spared while as many busier hosts were slow as it had strained links, since reports do not say where a link leads.
  That passed the test below. But in the judge's model, 50 bad links among 500 hosts then took six new epochs to exclude instead of one.
- None was tried for the other two. While a host is starved or outrun, the judge gets the very measurements that a sick one gives. It could only wait longer, and so keep every sick host as much longer.

**Test.** Expected to fail: `a_host_is_not_blamed_for_its_links_to_two_slow_ones` and `nor_for_a_server_that_starves_it_for_half_a_minute` in the protocol's `judge`, and
`membership::tests::a_planner_that_has_had_to_wait_for_a_processor_is_not_blamed_for_its_link`. They give the measurements that we guess were behind each case.

Three calm campaigns of 16 hosts on MooseFS, on 7 cores of a machine with a load of 130 to 160, each took one epoch and excluded nobody.

Storage that by chance damages one host's files three times in an epoch now gets that host excluded as [one that spoils its writes](one-host-spoils-writes-fails-all.md). Seed 34001026 showed it, one of 1,200.

**Cost.** None.
