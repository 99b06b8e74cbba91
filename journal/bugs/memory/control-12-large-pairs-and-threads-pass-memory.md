# Combiners, old large pairs and many threads passed the memory limit

**Showed.** Under `--memory 32MiB`, 24 combiners of 7 MiB pairs held 165 MiB, a pair of 200 MiB that was saved under
more memory was loaded without a word, and 1,024 threads held 146 MiB.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** Combiners took no turns to load large pairs, lest two deadlock. A pair's size was checked only when it was
emitted. Nothing held the threads against the memory.

**Fix.** A combiner whose task made a large pair takes one turn for its whole call, before it starts. A pair is checked
when it is loaded too, and refused with the `--memory` that would do. Over 128 threads need 8 MiB each, as the default
gives them.

**Test.** In `memory`: `the_largest_pairs_through_a_combiner_on_many_threads`,
`a_pair_that_was_saved_with_more_memory_is_refused_with_the_need` and
`more_threads_than_the_memory_can_bear_are_refused`.

**Cost.** A node combines such tasks one at a time. A job cannot be resumed with less memory than four times its largest
saved pair.
