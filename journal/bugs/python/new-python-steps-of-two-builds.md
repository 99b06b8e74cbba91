# One build reused the steps that another had saved

**Showed.** A script was stopped between two steps, logstep was upgraded, and the script went on without a word. The guide says that a job never mixes builds. No wrong pair was seen.

**Found by.** A tester of upgrades.

**Cause.** Only the engine compared the builds' digests, and it is not started for a saved step.

**Fix.** The script compares them too, and refuses. At first `overwrite=True` did the step again, and a tester showed that this strands the job between the two builds.

**Test.** None for that refusal, which has been taken back: `test_a_step_that_another_build_has_saved_is_reused` in `python/tests/test_faults.py` demands the reuse.

**Cost.** One call of `logstep --version`. After an upgrade, an unfinished Python job takes the old build.
