# A leader that alone could not read a sealed file failed the job

**Showed.** One host of three got `EIO` for `checksums.tsv`. It withdrew the output and made it again twenty times, and the job then failed on all.

**Found by.** A tester of the promises.

**Cause.** The last check has no witness, so an unreadable file counts as damaged, and the same leader tried again.

**Fix.** If that happens twice running, and there are other members, it counts as a failed commit. The leader then gives way.

**Test.** `unreadable::a_leader_that_alone_cannot_read_what_it_seals_leaves_that_to_another`.

**Cost.** If storage truly spoils two sealed folders running in that way, a sound leader is excluded. If no host of two can read the file, the job fails after 69 s, where it tried for 172 s. The same command resumes it.
