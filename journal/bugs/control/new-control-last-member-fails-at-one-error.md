# A last member failed at its first error in a save or a commit

**Showed.** One `fsync` of a pack failed on a job's only host, and the job exited 1.

**Found by.** The author, in the simulator.

**Cause.** Work that has failed on every host fails the job, and one host is every host. Only a reducer was given a second try.

**Fix.** So is any other step or save of the nodes, unless the disk is full or the mount is wrong. The errors of one epoch count as one, since all nodes of a host share a pack.

An error in the leader's own commit, as in writing a manifest or renaming the output, still ended the job. If it is one that may pass, the only member now opens
a new epoch, as after a crash of its leader. It does that once for each phase that it saves. The log's own calls are left out, since those have been retried for ten seconds.
At first the phases of a repair counted too, so a host that could not read its manifests did its work again for ever. Now no phase earns a try once the node has discarded any work.

**Test.** `saved_work::a_lone_host_saves_again_after_one_error`, `a_lone_host_commits_again_after_one_error` and the three after it, and `health::tests::a_lone_member_saves_again_after_an_error_that_may_have_passed`.

**Cost.** One more epoch before a lasting error fails a job of one host. After a repair, a second passing error in a commit fails it too, and the same command resumes it.
