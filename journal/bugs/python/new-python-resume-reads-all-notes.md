# A resumed Python script read the notes of every host

**Showed.** After a stall of MooseFS, a resumed script waited 125 s to read one file in `inputs/step-1-*/opened-*`. And
if each of 8,000 hosts had notes, a resume opened 64 million files for each step.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each host appended to a file of its own in each launch, and every script read them all. The server keeps a
stalled writer's file locked.

**Fix.** A note is written once, and gets its name when it is whole (`_notes`). That name is its digest, so hosts that
use the same files share one. Where there are more than 32, one host merges them, and the others wait and read that.

**Test.** None now. Its two went with these notes, when scripts and workers got [a watcher](../../watching-jobs.md). They counted the scripts that opened each note, and resumed beside a note that a stalled host was writing.
Neither was repeated on MooseFS, or on many hosts.

**Cost.** A small file for each call that uses a file for the first time, and for each file that is written in a task's
folder. On a busy machine, 8,000 tiny tasks with a file each took 3.1 s instead of 1.3 s, in one run. Every
script still lists them, and looks at each file that they name, as it does at those that tasks name.
