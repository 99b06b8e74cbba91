# A leader that wakes as the job ends may leave a manifest

**Showed.** Once in 346 jobs under faults, a finished state folder still held `manifests/1/1-1.manifest`. The output was right.

**Cause.** A leader writes its manifest before the record that names it, and only that record tells it that it has been replaced.
A clean-up misses a manifest that is made after it has listed the folder.

**Open.** A fenced leader [now deletes its manifest](mounts-11-sealed-folder-deleted.md), and its host clears up too. What remains is a
manifest that is made during the last clean-up, by a leader that is ended before it can delete it. The same command deletes it.

**Test.** None shows what remains: that takes a leader and its host held at two different calls, and the harness gives a host one fault.
A manifest that is there when the host wakes is deleted, even if the leader stays paused.

**Cost.** One file is left.
