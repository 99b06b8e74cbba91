# A host with an old copy of the output's file system published there

**Showed.** With `--state` on another file system, one host still mounted a copy of the results, with the hidden folder of an earlier run. It joined, and its parts were given up again and again.
When the others were killed, it published on the copy and exited 0.

**Found by.** A tester of the last fixes.

**Cause.** Nothing by which a host knew the hidden folder belonged to the running launch.

**Fix.** Each launch makes a file there, and its plan names it. A host that does not see that file fails its check of the plan, and its nodes write nothing there.

Beside that file it notes the folder's inode number, and when the file's inode last changed (`launch/copies`). A copy fits none of its notes. A host that was started with others then launches only
if a second host shares its folder, and none that is asked has another, [as for the state folder](new-launch-on-a-copy-of-the-state.md). It also needs that second host if the folder is on another mount than at the last launch.

**Open.** A command for one host still launches on such a copy. No fix is possible: each call gives it just what it
would after the user had moved or restored the results, or removed the hidden folder, and then the job must finish.

**Test.** `mounts::a_host_that_starts_alone_on_a_copy_of_the_hidden_folder_does_not_launch_there` and the one after it.
Expected to fail: `known_issues::launching::a_host_that_is_alone_on_an_old_copy_of_the_outputs_file_system_publishes_nothing`.

**Cost.** Two small files and three syncs for each such launch, and a field in the plan. [A purge of the first](new-state-purged-marker-blocks-the-output.md) is made good.
After the results have been moved to another file system, the first launch takes two hosts, or a command for one.
