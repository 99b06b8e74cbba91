# A Python job cannot resume once `STATE/runs` is deleted

**Showed.** The guide said that to delete a state folder's `runs` only has that work done again. A Python job was then refused in every launch, as "neither empty nor a script's state folder". So it is in 0.2.0. No answer is wrong.

**Found by.** An independent test of histories under faults.

**Cause.** A script's state folder has a `runs` of its own, with the job's id and its first environment. The engine's are in each `step-N.state`.

**Fix.** Those records cannot be made again, so they now lie in `STATE/script`, and every folder called `runs` may go. A state folder that an earlier release has begun keeps the old name, since a paused script may still use it.

**Test.** `python/tests/test_deleted_runs.py`.

**Cost.** One more look at storage for each step.
