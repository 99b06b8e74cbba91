# A gap in the log is filled in, and the job hangs

**Showed.** With the last record but one missing, the job wrote a new record there, mapped saved tasks again, and never ended.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The search for the log's end took the gap for it. The leader then lost a position to an old record, and its host waited
for a new epoch that nobody had opened.

**Fix.** A launch lists the log's last folder, and refuses a gap by name. A leader that loses a position to anything but an
opening ends the launch.

**Test.** `state_folder::a_gap_in_the_log_is_refused_by_name`.

**Cost.** One listing of at most 4,096 names for each launch.
