# A count of the inputs ended at the first thing that planning would refuse

**Showed.** The only host with a mount had another job's output in it, or a link to a folder above. It counted too few files, and all exited 0 without that mount's. In a rerun, a large shared file made up for new inputs.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md).

**Cause.** The count used planning's walk, which returns at its first error. And the rerun compared it with all that the job had read.

**Fix.** That walk goes on when it counts, and reports an error of storage before a refusal. Shared files are left out of the comparison.

**Open.** Inputs that are named one by one are in what the job has read, and not in the count. So in a rerun they can make up for new files, if only one host has those and cannot plan for them. Counting them too is left to try.

**Test.** `census::it_is_heard_though_its_mount_holds_what_planning_refuses` and `views::nor_does_it_pass_the_job_if_it_must_refuse_that_input`.
Expected to fail: `known_issues::inputs::a_new_unfit_input_is_noticed_in_a_rerun_though_a_named_one_is_larger`.

**Cost.** None.
