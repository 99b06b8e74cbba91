# A delivered gVCF stayed without a word, though the output's differed

**Showed.** Under `--mix-callers`, a folder of an earlier release stays, while the output gets a gVCF that this build writes from the same evidence.

**Found by.** An independent test, at 460e999b.

**Cause.** A delivered folder is written once, and nothing said that it was of another version.

**Fix.** The launch names such folders. To refuse them would stop every campaign that is upgraded after its first delivery, and both files are sound.

**Test.** `a_gvcf_that_is_made_again_is_delivered_once_the_old_folder_is_moved`, under `upgrades`.

**Cost.** None. The two files still differ until the user moves the folder.
