# A slow host of two is never excluded

**Showed.** `slow_hosts::so_is_the_leader_and_one_host_of_two` waited in vain in 3 runs of 49, while the job shuffled
over a link of 2 Mbit/s.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** A link does not say which of its ends is slow, so two hosts are judged by their writes, and only a save was
timed. If the slow host held no unsaved task, nothing was. If the sound one held none, the slow write was its own
standard.

**Fix.** While the only link crawls, the judge calls for a *test write* of 16 MiB on both hosts, every 30 s. A
crawling link and a slow write together get no second chance.

**Test.** `judge::tests::the_slow_end_of_the_only_link_is_found_though_it_has_nothing_to_save`, and the test above.

**Cost.** 32 MiB of writes in 30 s while the link of a cluster of two crawls. Orders have a new field.
