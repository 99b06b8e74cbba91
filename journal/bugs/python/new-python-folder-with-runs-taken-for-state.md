# Any folder with an entry `runs` passed for a script's state folder

**Showed.** `state=` named a folder with TensorBoard's `runs` in it. The job wrote there, and deleted the user's file `published`.

**Found by.** A tester of the operator's chores.

**Cause.** That name alone was taken for proof.

**Fix.** The folder must have `runs/id`, unless it holds nothing but the drafts of a host that is making that.

**Test.** `test_a_folder_is_not_taken_for_a_state_folder_because_it_has_runs` in `python/tests/test_safety.py`.

**Cost.** None.
