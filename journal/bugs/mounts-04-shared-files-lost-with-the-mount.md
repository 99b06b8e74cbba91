# Commands missed their shared files while a mount was gone

**Showed.** A mapper that read `$LOGSTEP_SHARED` inside `$(...)` found nothing while its host could not see the state
folder, and its output counted. A node that started just then could not open the plan (`mounts` 8).

**Cause.** The files were in the host's memory, but the links that name them were on shared storage.

**Fix.** The links are in a private folder in `/tmp`, `/dev/shm` or `/var/tmp`, whichever is first found to be the
host's own and writable. Its owner holds a lock on it, so the next command removes one that a killed command has left.
Only a host with none of those still uses the state folder.

**Test.** `commands_find_the_shared_files_while_the_state_folder_is_hidden` in `crates/cli/tests/processes/mounts.rs`.

**Cost.** A folder of a few links is written on each host. After `kill -9` it stays until logstep next runs there.
