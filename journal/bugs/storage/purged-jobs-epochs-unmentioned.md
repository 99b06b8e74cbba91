# A withdrawn patient's CRAM stayed in the hidden folder, unmentioned

**Showed.** An unfinished job's state folder was deleted, as the guide says for a withdrawal, and so was each folder that the next run named. The patient's CRAM was still in the hidden folder beside the output. 0.2.0 leaves it too.

**Found by.** An independent test of the operator's tools.

**Cause.** The clean-up takes only the epochs up to the new seal's, and the old job had had more.

**Fix.** Each run ends by naming its own hidden folder too, if that has later epochs. To delete them would be wrong where the state folder is only unmounted, or has been restored from a backup.

**Test.** `hidden_folder::what_is_left_of_a_purged_jobs_later_epochs_is_named`.

**Cost.** One listing at the end of a job that has a hidden folder.
