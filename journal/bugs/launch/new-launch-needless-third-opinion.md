# A host checked a finished job's inputs again, while another was doing so

**Showed.** `each_run_gets_a_check_of_its_own…` counted three checks for two, once, at a load of 200.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host joins all the rounds that it finds, so as to wait only once. If the first of them ended in a refusal, it opened a new
one, though the second opinion was under way.

**Fix.** It waits for that.

**Test.** `a_host_that_meets_a_refusal_late_waits_for_the_second_opinion_that_is_under_way` in `crates/planning/src/rerun.rs`.

**Cost.** None.
