# Under `--cram`, one row cost every sample's saved work

**Showed.** With the last sample's broken lane taken out of the sheet, `--overwrite` discarded all 29 saved tasks.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** The lane names of all rows were one setting, and every task depends on a setting.

**Fix.** Each sample's lane names are an input of that sample's tasks alone.

**Test.** `a_row_that_is_taken_out_costs_only_its_own_samples_work`.

**Cost.** One more input a sample in the plan.
