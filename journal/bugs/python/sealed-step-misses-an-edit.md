# A step that was killed at its end ignored a corrected input

**Showed.** A job died between a step's seal and its rename. After an edit of an input, the resume gave the old answer with status 0, even with `overwrite=True`.

**Found by.** An independent test.

**Cause.** The script compared a step's files only if its result was in place, and the engine leaves a sealed step to the script.

**Fix.** The lead compares them for a sealed step too. If one has changed it refuses, or with `overwrite=True` removes that step's state folder. Nothing of it has been published, so there is nothing to keep.

**Test.** `test_sealed_step.py`.

**Cost.** One reading of the log of an unfinished step, in a resume.
