# A masked reference that kept its date was called against the old index

**Showed.** A stretch was masked, which keeps the size, and the date was put back. The calls were those of the old reference, and the CRAM could not be read with the new one.

**Found by.** An independent test.

**Cause.** The index trusted the size and the date alone.

**Fix.** It also records the change time, which no user can set. If that differs, the reference is read and its digest compared. An independent test of the fix found that renewing the stamp then failed in a read-only folder, and closed the manifest under a strict umask. It now keeps the access, and may fail.

**Test.** `an_edit_that_keeps_the_size_and_the_date_is_noticed`.

**Cost.** With an index of 0.2.0, or after a copy or a `chmod`, the hosts that plan a launch read the reference, until `logstep index` is run again. That rebuilds nothing.
