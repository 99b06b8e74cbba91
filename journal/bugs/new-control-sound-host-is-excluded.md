# A sound host is now and then excluded as slow

**Showed.** [A crawling file server](../scale.md) served some writers and starved two others. [In the independent check](../independent-check.md), a host beside two with bad links, of five, was given the rate of the slower one,
and one on a badly overloaded machine was outrun in planning. It breaks P35.

**Found by.** Those runs.

**Cause.** A host is judged by its real work, which others can slow.

**Open.** No fix has been tried for these three. Such a host loses its unsaved work, and returns once it passes its trial: after 11 s, in the first case. No answer is wrong.

**Test.** Expected to fail: `a_host_is_not_blamed_for_its_links_to_two_slow_ones` in the protocol's `judge`. It gives the judge the measurements that we guess were behind the second case.
The other two have none: a host that is starved or outrun gives the same measurements as a sick one, and no test makes that happen every time by load alone.

**Cost.** None.
