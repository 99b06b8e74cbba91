# Many crashed reducers make each tick quadratic

**Showed.** With 32,000 crashed reducers, one tick took 27 s.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Each crash was compared with every other, at every tick.

**Fix.** Nothing is compared until crashes span five epochs, and then each epoch's ranges are searched in order.

**Test.** `health::tests::a_reducer_is_given_up_after_five_crashes_among_those_of_8000_hosts`.

**Cost.** None.
