# One host that spoiled its writes failed the job everywhere

**Showed.** One host of four flipped a bit in what it wrote. All four exited 1 with "storage keeps damaging files".

**Found by** an independent test.

**Cause.** Confirmed damage was never held against its writer.

**Fix.** A host is excluded once its files, and few other hosts', have had wrong bytes in three repairs of one epoch. Missing and unreadable files do not count. Its trial reads back what it has written.

**Open.** A leader that spoils a record of the log, or any host that spoils its table of used files, still ends the job, which then cannot be resumed. Each should be read back before it counts. That is not built.

**Test.** `outside_faults::a_host_that_spoils_what_it_writes_is_excluded`. Expected to fail: `known_issues::outside_faults::a_record_that_its_writer_has_spoilt_is_not_added_to_the_log`.

**Cost.** A host whose cache hides the damage passes its trial, and costs three more repairs at each return. Each relapse keeps it out four times as long.
