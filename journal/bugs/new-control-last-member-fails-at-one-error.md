# A last member failed at its first error in a save

**Showed.** One `fsync` of a pack failed on a job's only host, and the job exited 1.

**Found by.** The author, in the simulator.

**Cause.** Work that has failed on every host fails the job, and one host is every host. Only a reducer was given a second try.

**Fix.** So is any other step or save of the nodes, unless the disk is full or the mount is wrong. The errors of one epoch count as one, since all nodes of a host share a pack.

**Open.** One error in the leader's own commit, as in writing a manifest, still ends a job of one host. It ends the epoch's committer, and is not counted across epochs as the nodes' failures are. No fix has been tried. The same command resumes the job.

**Test.** `saved_work::a_lone_host_saves_again_after_one_error`, `health::tests::a_lone_member_saves_again_after_an_error_that_may_have_passed`.
Expected to fail: `known_issues::storage::a_lone_host_commits_again_after_one_error`.

**Cost.** One more epoch before a lasting error fails a job of one host.
