# A passing error of storage made all hosts refuse `--overwrite`

**Showed.** Listings failed for ten seconds as four hosts started. All then said that too few had started or agreed.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that could not plan left the launch to the next, and was then neither asked nor counted.

**Fix.** If the view is no majority of the roster, the planner asks the whole roster. Hosts that agree count as started.

**Test.** `nor_does_one_whose_storage_fails_it_once_as_it_plans` in `crates/cli/tests/processes/views.rs`.

**Cost.** A minority with `--overwrite` waits for hosts that do not answer, for `--suspect-after` or 10 s at a time.
