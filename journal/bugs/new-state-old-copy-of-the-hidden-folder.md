# A host with an old copy of the output's file system published there

**Showed.** With `--state` on another file system, one host still mounted a copy of the results, with the hidden folder of an earlier run. It joined, and its parts were given up again and again.
When the others were killed, it published on the copy and exited 0.

**Found by.** A tester of the last fixes.

**Cause.** Nothing by which a host knew the hidden folder belonged to the running launch.

**Fix.** Each launch makes a file there, and its plan names it. A host that does not see that file fails its check of the plan, and its nodes write nothing there.

**Open.** A host that launches alone on such a copy makes the file there. It is [like one on a copy of the state folder](new-launch-on-a-copy-of-the-state.md): it sees what it would after the results had been moved.

**Test.** `mounts::a_host_that_joins_with_an_older_copy_of_the_hidden_folder_is_excluded`.
Expected to fail: `known_issues::launching::a_host_that_is_alone_on_an_old_copy_of_the_outputs_file_system_publishes_nothing`.

**Cost.** An empty file and three syncs for each such launch, and a field in the plan. [A purge of that file](new-state-purged-marker-blocks-the-output.md) can fail the launch.
