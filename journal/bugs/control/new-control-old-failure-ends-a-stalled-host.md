# A host whose storage hung exited with another's old error, while the job went on

**Showed.** In the simulator, one of two hosts failed for a wrong mount, and was started again. The other, whose reads hung, exited 1 with that error eight seconds later.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that storage never lets try takes another's failure for its own, so as not to wait for ever. It did so even when some host could still try.

**Fix.** It forgets that failure once it hears of a host that can.

**Test.** `membership::tests::nor_does_it_then_while_another_host_can_try`.

**Cost.** If that host is then killed, this one waits for storage, as it would have with no failure at all.
