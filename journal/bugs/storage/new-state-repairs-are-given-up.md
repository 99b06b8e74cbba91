# One mishap was taken for storage that keeps damaging files

**Showed.** A job failed with that cause in two ways. Over 20 packs had been damaged at once, and each launch repaired 20. Or a spill had been deleted
together with its manifest, and the repair went round 20 times without discarding anything.

**Found by.** A tester of the engine.

**Cause.** An epoch allowed 20 reports, and a merge stops at its first bad block. To find the work in a spill the leader reads manifests, and passed over one that it could not
read. No wave met that, since nodes remember their own pieces.

**Fix.** A report does not count if its repair gives up work that the epoch has not lost before, saved or not. That is finite, so storage that does keep damaging files still fails the job.
After a discard that has found no work, the leader reports the damaged manifests, and they get their second opinion.

**Test.** `saved_work::a_spill_that_is_lost_together_with_its_manifest_is_made_again`, the test after it,
`any_number_of_damaged_spills_is_repaired_unless_the_same_task_keeps_being_lost` and `only_work_that_is_lost_again_shows_that_storage_keeps_damaging_files`.

**Cost.** Each damaged run that a node meets still costs the start of a wave.
