# `overwrite=True` discarded the earlier steps of a script that was running

**Showed.** A script was in step 2 when it was started again with another argument. The second did step 1 again. The first read those files, and published a mix with status 0.

**Found by.** A tester of the operator's chores.

**Cause.** Each step is a job of its own, and the engine asked only whether that one was running.

**Fix.** The first host's script holds a lock for each step that it has passed (`_presence`). A step is not discarded while that is held, or while a later step's heartbeat moves.
And a script does not publish if another has begun to write over the files of one of its steps. A tester showed that both held only within one run, and not for a script that adds a step to a finished job.
Another showed that a loop of `overwrite=True` then met its own first host's lock. A script that has just finished the job no longer asks.

**What stayed open in 0.1.0.** On a mount without locks between machines, or once the first host is lost, a script that is between steps shows no life. Its steps are then discarded, and it fails.
As [with a paused job](../storage/new-state-paused-job-overwritten.md), one that is paused there and one that is dead leave the same bytes. One that is at work could be given a beat, which was not tried: every lone script would need one more process.
A check of the promises found that a paused first host also keeps its lock once the others have finished the job without it, which refuses `overwrite=True`.

**Closed.** The lead shows life between steps too, and needs no lock. A script that does refuses another. One that is paused looks dead, so it is replaced, and fails when it wakes.

**Test.** `test_the_earlier_steps_of_a_script_that_is_running_are_left_alone` and the test after it, in `python/tests/test_overwrite.py`. `test_a_job_that_was_finished_without_its_paused_first_host_can_be_overwritten`, in `test_lead.py`.

**Cost.** A launch after a crash first looks for life for 2 s.
