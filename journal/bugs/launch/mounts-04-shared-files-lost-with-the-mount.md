# Commands missed their shared files while a mount was gone

**Showed.** A mapper that read `$LOGSTEP_SHARED` inside `$(...)` found nothing while its host could not see the state
folder, and its output counted. A node that started just then could not open the plan (`mounts` 8).

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** The files were in the host's memory, but the links that name them were on shared storage.

**Fix.** The links are in a private folder in `/tmp`, `/dev/shm` or `/var/tmp`, whichever is first found to be the
host's own and writable. After `kill -9` the shell that guards the host removes it. Its owner holds a lock on it, so the
next command removes one that is left all the same. The links are made anew every hour, so that no cleaner finds them old.
Only a host with none of those still uses the state folder.

**Test.** `commands_find_the_shared_files_while_the_state_folder_is_hidden` in `crates/cli/tests/processes/mounts.rs`,
`a_killed_hosts_links_to_the_shared_files_are_gone_once_the_job_is_complete` in `faults.rs` there, and one in
`crates/inputs/src/shared/tests.rs`.

**Cost.** A folder of a few links is written on each host.
