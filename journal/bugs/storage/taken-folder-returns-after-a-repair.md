# Folders that had been taken away were delivered again after a repair

**Showed.** Saved work was lost, and the launch that found that was stopped. The next delivered the folders again, with no `--overwrite`.

**Found by.** An independent test, at d7890a5b.

**Cause.** The ledger forgot its deliveries if no work was left, and a watched job did so for every group without saved work.

**Fix.** Only a group whose saved work a launch drops is delivered again. The folder of one whose work is lost is now held against its reads, which may have changed since.

**Test.** `delivery::nor_does_it_if_its_work_is_lost_and_the_launch_that_finds_that_is_killed`.

**Cost.** None.
