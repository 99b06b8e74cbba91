# On NFS, a script missed the files that other hosts' tasks had made

**Showed.** A script looked for results, ran a step that made them, and looked again. It found only its own host's, and published their sum.

**Found by.** An independent test of the clients.

**Cause.** The client remembers that a name was absent. The script's watcher had each folder checked only once in its life.

**Fix.** It has each checked again after every step. A host that waits for the first one to make a folder now asks afresh too: it used to miss that, and stand idle.

**Test.** None in CI, since it takes two NFS clients. The bug and its fix were shown in guests from `rig/guests.sh`.

**Cost.** One request for each folder that the script uses between two steps.
