# One failed call delivered a folder twice

**Showed.** A job was killed between a folder's rename and its record, and the user took the folder. In the resume one `fsync` of the destination failed, and the folder came again.

**Found by.** An independent test, at 460e999b.

**Cause.** `output/delivery/outbox` took any error, as it looked for stubs without parcels, for "none has left", and then deleted the stubs.

**Fix.** Those calls are repeated, and an error that lasts fails the step, with the stubs in place.

**Test.** `delivery::nor_does_it_if_a_call_fails_by_which_the_resume_finds_that_it_has_left`.

**Cost.** None.
