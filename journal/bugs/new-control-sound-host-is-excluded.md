# A sound host is now and then excluded as slow

**Showed.** [A crawling file server](../scale.md) served some writers and starved two others. [In the independent check](../independent-check.md), a host beside two with bad links, of five, was given the rate of the slower one,
and one on a badly overloaded machine was outrun in planning. It breaks P35.

**Found by.** Those runs.

**Cause.** A host is judged by its real work, which others can slow.

**Open.** No fix has been tried for these three. Such a host loses its unsaved work, and returns once it passes its trial: after 11 s, in the first case. No answer is wrong.

**Test.** None, not even an expected failure.

**Cost.** None.
