# Projects that move

Code: `crates/state/src/relocation.rs` and `launch/out_folder.rs`.

## The problem
After `mv a b`, the same command, all of whose paths were relative, was refused, and `--overwrite` discarded 91 of 91 saved tasks. The output's absolute path was a setting, and so were the names of the inputs.
That refusal was also all that kept a copy, which has the same secret and log, from joining the original's hosts.

| Option | Outcome |
| --- | --- |
| Store paths as the user wrote them | Not built for these. The same job started from another folder, which resumes today, would be refused, and released folders hold absolute paths. |
| Store them relative to the state folder | Not built. A state folder that moves alone would lose its inputs, and a project that moves would lose a reference that stays. |
| Take a stored path to have moved if its new place exists | Not built. It is wrong for a copy whose command names the original's reference. |
| **Take it to have moved if the command names the new place** | Chosen. The move is the state folder's old and new paths, less their common end. Content then decides, as for any file. |

The secret of the links is hashed with the state folder's path, so a copy is a stranger to the original, and runs beside it. The price is that all hosts must spell that path alike, as they already had to for the output.

## Where the output is assembled
One mount was taken to mean that a rename would work. Lustre and XFS refuse it between project quotas, so all the work was done and could never be published. Comparing project ids would need no write,
but would miss GPFS's filesets and Ceph's quotas. So the planner renames an empty folder. All hosts use one name for it, and the next try removes what a killed one has left.

## The output's name on Lustre
Lustre passes `fsync` to a metadata server only for a file, and only if its metadata has changed since the last. So after the rename, the list of checksums gets the mode that it has, and is synced. That is from reading Lustre's client, and has not been run there.
