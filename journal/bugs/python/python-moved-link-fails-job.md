# A script that points a link elsewhere between steps fails

**Showed.** After `ln -sfn b.txt fort.10`, the next step failed for "two versions" of `b.txt`, which had not changed. 0.2.0 ran it.

**Found by.** An independent test of the clients.

**Cause.** A step's paths are resolved only as the next begins. So the version of `a.txt` was filed under `b.txt`, which the job had not changed.

**Tried first.** 8ab56b0c forgot the target's entry once the job had changed the link. An independent test then got a wrong answer: a script made the same link anew before each step,
and an edit of its target passed. So that fix was undone.

**Fix.** The lead resolves a step's paths as that step ends, before the script goes on. A host that takes the lead's place still resolves those of the earlier steps late.
That also mended a wrong answer: a step that took a failed one's number was taken for known, so an edit of its files before the next step passed.

**Test.** `test_a_script_may_point_a_link_elsewhere_between_steps`, `test_an_edit_behind_a_link_that_stays_is_noticed` and `test_an_edit_is_noticed_after_a_step_that_has_taken_a_failed_ones_place`, in `python/tests/test_around_steps.py`.
