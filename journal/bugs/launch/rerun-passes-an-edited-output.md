# A rerun passes an output that was edited

**Showed.** A part of a finished job was overwritten with as many other bytes. The same command then exited 0, and left them.

**Found by.** A review of the limits, among which this stood without a proof.

**Cause.** A rerun compared names and sizes only, since reading a campaign's output takes hours.

**Fix.** It also reads each file whose date is no earlier than the commit (`output/whereabouts`), and refuses one with other bytes. `--overwrite` makes the output again. The job's own files have earlier dates, so an untouched output costs no reading, and a copy with the right bytes stands.

Damage that leaves an earlier date, as `touch -r` or a flipped bit does, shows only to a reading of every byte. That is `logstep verify`. `status` still goes by names and sizes.

**Test.** `edited_outputs` among the process tests.

**Cost.** After `cp -r`, one host reads the whole output at each rerun, and says so if that is over 1 GB. `cp -a` avoids that, and so does `--assume-unchanged OUT`.
