# A Python job cannot resume once `STATE/runs` is deleted

**Showed.** The guide said that to delete a state folder's `runs` only has that work done again. A Python job was then refused in every launch, as "neither empty nor a script's state folder". So it is in 0.2.0. No answer is wrong.

**Found by.** An independent test of histories under faults.

**Cause.** A script's state folder has a `runs` of its own, with the job's id and its first environment. The engine's are in each `step-N.state`.

**Open.** Those records cannot be made again, so a resume could mix two environments. The folder needs another name, which is a change of format, and has not been tried.
The refusal now names what is missing, and says to restore it or to remove the state folder. The guide says which `runs` it means.

**Test.** `python/tests/test_deleted_runs.py`. Its second is expected to fail.

**Cost.** None.
