# Hosts that all write one file in each round may refuse an unchanged resume

**Showed.** Three hosts each wrote the same `model.json` before every step. In most resumes, one or two exited 1 with "step 1 is saved ... its `map` changed". The others finished the job.

**Found by.** A tester of the Python fixes.

**Cause.** Hosts go through the saved rounds at their own pace. One compares the file for its round when another has already put the next round's there.

**What stayed open in 0.1.0.** No fix has been tried. The script could compare the version that it has itself written, which is known only if it wrote by way of a rename. Write such a file under `if job.is_first_host:`.

**Closed.** [Only the lead](../../python-scripts.md#one-writer) writes such a file, and judges whether a saved step holds.

**Test.** `test_a_finished_job_can_be_run_again_though_the_first_host_is_ahead` in `python/tests/test_lead.py`.

**Cost.** None.
