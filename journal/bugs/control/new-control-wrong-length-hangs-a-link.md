# One flipped bit in a frame's length hung the job

**Showed.** A packet of the control tree was changed on its way. The job stayed at "going on while 1 node does not answer" for good.

**Found by** a tester of the promises.

**Cause.** The tag covers a frame only once it is whole. The receiver believed the length, and waited for bytes that its peer would not send until it had an answer.

**Fix.** The length has a tag of its own, of four bytes. A wrong one breaks the link at once, like any other damage, on every kind of link.

**Test.** `frame::tests::a_wrong_length_is_not_waited_for`.

**Cost.** A new version of the links, so hosts of the last release cannot join. Each frame is four bytes longer, and takes a second, tiny encryption.
