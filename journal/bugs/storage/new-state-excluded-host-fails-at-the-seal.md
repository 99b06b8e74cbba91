# An excluded host exited 1 while the others published the output

**Showed.** A host was excluded for errors in the folder `out`. It looked at the log between the seal and the rename, and exited 1. The others exited 0 a moment later.

**Found by.** The check of the promises (P34).

**Cause.** Any host that finds a seal tries to finish the job, and an error in that ended every host but a member whose rename had failed.

**Fix.** An error of storage in finishing a sealed job counts as a failure to publish. A member steps down for it. An outsider waits for as long as it reaches a member.

**Test.** `sick_hosts::an_excluded_host_that_cannot_use_a_sealed_folder_waits_for_the_others_to_publish_it`.

**Cost.** None.
