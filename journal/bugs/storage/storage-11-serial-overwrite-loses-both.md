# `--serial --overwrite` deletes both outputs

**Showed.** A rename was carried out and reported as failed, or two failed in a row. Neither output was left.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The old output was put in the scratch folder, which was removed whatever had happened.

**Fix.** The old output is deleted only once the new one is in place and synced, and by its list. After a failure it is put back,
or else the error says where it is. A rename that has taken effect counts.

**Test.** `publishing::a_serial_run_whose_renames_fail_keeps_an_output`.

**Cost.** None.
