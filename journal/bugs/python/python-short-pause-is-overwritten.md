# A pause of 2 s let a second script wreck a running Python job

**Showed.** The first of three hosts was paused for 5 s. A changed script with `overwrite=True` discarded the job's finished step, and all three hosts exited 1.

**Found by.** An independent test of histories under faults.

**Cause.** A new launch watched two signs of life for 2 s, and the first host made both.

**Fix.** After that watch it knocks, by the engine's own routine (`state/life.rs`), at the latest step's hosts and at the first 64 scripts. It refuses if any runs or is paused.
Hosts that are off or out of reach still count as gone, as in the engine. A script on one of those is stopped at its next change.

**Test.** `test_a_paused_first_host_is_not_taken_for_a_dead_job` in `python/tests/test_script_files.py`, and the two tests of a paused script in `test_overwrite.py`.

**Cost.** Those scripts' watchers each listen at one port. A launch after the loss of a machine waits for one knock.
