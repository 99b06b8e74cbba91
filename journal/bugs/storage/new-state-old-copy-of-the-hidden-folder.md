# A host with an old copy of the output's file system published there

**Showed.** With `--state` on another file system, one host still mounted a copy of the results, with the hidden folder of an earlier run. It joined, and its parts were given up again and again.
When the others were killed, it published on the copy and exited 0.

**Found by.** A tester of the last fixes.

**Cause.** Nothing by which a host knew the hidden folder belonged to the running launch.

**Fix.** Each launch makes a file there, and its plan names it. A host that does not see that file fails its check of the plan, and its nodes write nothing there.

Beside that file it notes the folder's inode number, and when the file's inode last changed (`launch/copies`). A copy fits none of its notes. A host that was started with others then launches only
if a second host shares its folder, and none that is asked has another, [as for the state folder](../launch/new-launch-on-a-copy-of-the-state.md). It also needs that second host if the folder is on another mount than at the last launch.

A command for one host has nobody to ask, and sees the same as after the user has moved the results. So if that folder is on another mount, it asks the user, for `--assume-unchanged`.

**Test.** `mounts::a_host_that_starts_alone_on_a_copy_of_the_hidden_folder_does_not_launch_there`, the one after it, and the last of `hidden_folder.rs`.

**Cost.** Two small files and three syncs for each such launch, and a field in the plan. [A purge of the first](new-state-purged-marker-blocks-the-output.md) is made good.
After the results have been moved to another file system, the first launch takes two hosts, or that option.
