# The only host with a mount was outvoted, unless it found a larger number of files

**Showed.** Two hosts of three lacked the mount of part of the input folder, and its bare mount point held a marker file. The third found as many files as they did,
and was excluded. So it was if it lacked another mount itself. All exited 0, and the output lacked that mount's data.

**Found by** a tester of the engine.

**Cause.** A host with other mounts [cannot be outvoted if it finds more](new-launch-all-who-are-asked-lack-a-mount.md), and "more" was a count of files or of tasks.

**First fix,** since deleted. It is now more files, or more bytes, or a folder in which the others find no input (`protocol/coverage`). That holds for plans, listings and refusals alike.
Names of files are not compared, or one host that sees a marker in the place of a mount would stop the job for all.

That still missed a host that has a mount of its own and also lacks a larger one, if the others find a marker in its place. So the [census](new-launch-sound-host-is-not-heard.md)
also compares the number and size of the files below each of the 4,096 shallowest folders, and the job stops if one host has more below any. A host that merely lacks things never has.

**What that left.** Such a host is still outvoted if the bare mount point holds as many files and bytes as the mount does, or lies below the first 4,096 folders and beside a larger mount that the host lacks.
The first cannot be mended: every host then sees just what it would if the odd one had a wrong mount with a marker in it, which must not end the job.
For the second, all folders could be compared, but that would put ten million lanes' folders on the leader. It was not tried.

**Fix.** Hosts [compare names](../../frozen-names.md), and any name that the planner lacks stops the launch or changes its planner. The first case above was said to be beyond mending, since
a marker "must not end the job". It now does end it, with both names in the message: a stop is better than a wrong answer.

**Test.** `late_looks::or_the_others_find_more_in_its_bare_mount_point` and the one after it, and `launch::agreement::tests`.

**Cost of the first fix.** Up to 160 bytes for each listing and each epoch's record, and 100 kB for each count that is sent. One host with other mounts now stops the job if it has more in any folder of the inputs, as with a larger copy of one.
