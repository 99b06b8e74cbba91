# An input that was also shared failed the rerun of a finished job

**Showed.** The second of two hosts exited 1 with "the hosts see different files", though nothing had changed.

**Found by.** A tester of the last fixes.

**Cause.** The plan has such a file twice, with two versions. The second look kept one version for each name.

**Fix.** It keeps them all.

**Test.** `views::but_it_does_if_the_job_has_read_all_that_it_finds`.

**Cost.** None.
