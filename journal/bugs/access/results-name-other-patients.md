# Releases and delivered folders named other patients

**Showed.** A command of `--each` found its sample's file by a pattern. `evidence/commands/*/*.uses` then had every name in that folder, in each clinic's delivered folder, and in a release that left a withdrawn patient out.

**Found by.** An independent test.

**Cause.** The list of what a command had used was published as the job's own table has it, with whole listings.

**Fix.** A result has a [footprint](../../whose-data.md#what-a-result-says-of-others) instead, with digests in the place of those names. A list in the earlier form is turned into one as its result is reused.

**Test.** `access::no_delivered_folder_names_another_patient_and_no_release_a_withdrawn_one` searches every name and byte, also unpacked, with five ways of finding a file.

**Cost.** A refusal can say only that a folder has other entries, and not which. A name that somebody guesses in full can be confirmed by its digest. Folders that were delivered earlier stay as they are.
