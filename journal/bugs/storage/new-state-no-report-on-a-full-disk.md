# A disk that is full as the job ends leaves it without `report.json`

**Showed.** The job exited 0 with a warning and the right output. No rerun made the report. It breaks P75.

**Found by.** [The independent check](../../independent-check.md), in schedule 400151 and three others.

**Cause.** The report is written once, and its failure must not fail a job whose output is whole.

**Fix.** Whoever finds the output in place, and no report, writes it from the log. That is another host as it exits, or a rerun.

**Test.** `publishing::a_rerun_writes_the_report_for_which_the_disk_had_no_room`.

**Cost.** A listing of the state folder in each rerun.
