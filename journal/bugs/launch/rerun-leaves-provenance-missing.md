# A rerun never wrote a `provenance.json` that had had no room

**Showed.** The disk had room for `report.json` alone, and the other file stayed missing.

**Found by** an independent test.

**Cause.** `report.json` stood for all four files of the report.

**Fix.** A rerun looks for each. Writing `report.json` only after the others was tried, but then one file that cannot be written costs that one too.

**Test.** `publishing::a_rerun_writes_the_report_for_which_the_disk_had_no_room`.

**Cost.** None.
