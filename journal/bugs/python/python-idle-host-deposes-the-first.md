# A host that stood by took the sound first host's place in any step of over 30 s

**Showed.** With no fault, a script ran twice, or failed. If it cleared a folder before that step, the second run removed the step's files, and a wrong result came with status 0.

**Found by.** An independent test of the clients.

**Cause.** A lead is replaced if it is slow to come back from a step that others have finished. An idle host counted that time from the step's start, and every host counted the lead's preparing of the next step.
A lead that had only made a folder did not ask whether the others go on, and so waited for them. And a new lead knew only of those tasks' files that were there as it set out.

**Fix.** That time counts only once the step is known to be over, and until `run` returns. Any change has the lead ask. A new lead reads the running step's changes again before it clears a path.

**Test.** The last three of `python/tests/test_whole_job.py`. The rereading has none, since it takes a race.

**Cost.** One more small file for a step before which the script makes a folder.
