# The only host with a mount was outvoted, unless it found a larger number of files

**Showed.** Two hosts of three lacked the mount of part of the input folder, and its bare mount point held a marker file. The third found as many files as they did,
and was excluded. So it was if it lacked another mount itself. All exited 0, and the output lacked that mount's data.

**Found by** a tester of the engine.

**Cause.** A host with other mounts [cannot be outvoted if it finds more](new-launch-all-who-are-asked-lack-a-mount.md), and "more" was a count of files or of tasks.

**Fix.** It is now more files, or more bytes, or a folder in which the others find no input (`protocol/coverage`). That holds for plans, listings and refusals alike.
Names of files are not compared, or one host that sees a marker in the place of a mount would stop the job for all.

**Open.** Only a sample of 32 folders is compared. So a host that has a mount of its own and also lacks a larger one may still be outvoted, if its own is a small part of
many folders, or if the others find some file in each of its folders. For a source, the folder of a single task does not count, since `--reuse` lists an archive in the place of reads that it cannot find.

Fixes are left to try, and none has been tried. Hosts with other mounts could compare all their folders, and not a sample, at a cost that grows with the inputs. That would not see past a marker file.
For that, `Coverage` could note which mounts the inputs lie on, so that a host with inputs on a mount that the winners lack is never outvoted. Or any difference between hosts with other mounts could stop the job.
Both would let one host with a stray mount stop the job for all, where it is now excluded. Counts, sizes and names alone cannot tell a marker from an input.

**Test.** `nor_one_that_finds_other_inputs_though_they_are_no_more_in_number` and the three after it, in `crates/cli/tests/processes/views.rs`.
Expected to fail: `known_issues::inputs::a_mount_is_missed_if_its_only_host_lacks_a_larger_one_and_the_others_find_a_marker_there`.

**Cost.** Up to 160 bytes for each listing and each epoch's record. One host with other mounts now stops the job if it has a larger copy of an input, or inputs in a folder that a mount hides from the others.
