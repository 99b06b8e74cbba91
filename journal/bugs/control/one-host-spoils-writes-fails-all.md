# One host that spoiled its writes failed the job everywhere

**Showed.** One host of four flipped a bit in what it wrote. All four exited 1 with "storage keeps damaging files".

**Found by** an independent test.

**Cause.** Confirmed damage was never held against its writer.

**Fix.** A host is excluded once its files, and few other hosts', have had wrong bytes in three repairs of one epoch. Missing and unreadable files do not count. Its trial reads back what it has written.

A record, a plan or a table of used files cannot be made again, so each is read back before it counts, and a mismatch is an I/O error of that host. Damage after that is left to [its spare](../storage/state-damaged-log-bars-saved-work.md).

**Test.** `outside_faults::a_host_that_spoils_what_it_writes_is_excluded`, `spares::a_host_that_spoils_its_records_plans_or_tables_ends_no_other`, and the test after that.

**Cost.** A host whose cache hides the damage passes its trial, and costs three more repairs at each return. Each relapse keeps it out four times as long. If such a host spoils both copies of a file, the job is refused.
