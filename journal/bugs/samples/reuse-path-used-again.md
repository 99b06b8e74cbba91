# A new patient gets an earlier patient's genotypes

**Showed.** A folder for uploads was used again, and the new reads were late. With `--reuse`, the new patient got the earlier one's calls, in silence.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** With no file to compare, equal rows were taken for a corrected name.

**Fix.** That holds only if names have been swapped, or with `--assume-unchanged` for the folder (`campaign/renames`). Otherwise the sample takes its own evidence, or is refused.
A warning was built first. It left the wrong answer with status 0. So did trusting the same patient, whose new sample then took the calls of their withdrawn one.

**Test.** `choice_of_evidence::a_new_patient_does_not_inherit_the_evidence_of_one_whose_folder_is_used_again`, and the test after it.

**Cost.** Correcting a sample's name after archiving takes the option.
