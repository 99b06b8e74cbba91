# Access in containers, and under NFS 4 ACLs

Code: `io/access`, `planning/work_access`, `output/access`.

## The problem

Everything is made in a private folder and then renamed, so logstep worked out the access that it would have had in its place, and set that. This assumed that it could read any id and write it back, and that a `chmod` changes only a mode.

- Apptainer maps only the user's own ids. Two other groups both show as 65534, so they were taken for one: an `--overwrite` opened an output of group 4001 to group 4000, with status 0. An ACL that names such an id cannot be written back, which failed jobs, some after all their work.
- GPFS and ZFS servers by default discard an NFS 4 ACL at a `chmod`, and some sites refuse the call. Every job closed `STATE/out` by one, so the output would have inherited nothing. The search for more found two: the `chmod` that makes Lustre sync a rename was made on every output's `checksums.tsv`, and a copied ACL was followed by one.

## A new output

| Option | Outcome |
| --- | --- |
| Refuse a `--state` elsewhere in a container | Not built. It would not help under NFS 4. |
| Assemble the output in the hidden folder beside it | Not built. A job could then not be resumed outside the container, or moved. |
| Work out what an NFS 4 folder passes on, and set that | Not built. Servers differ, and over NFS 3 the list cannot be read. |
| **Make `out` beside the output with `mkdir -m 700`, and rename it into the state folder** | Chosen. The file system itself gives it the real group and entries, whether or not logstep can see them. It is done only where those could not simply be copied. |

A server may ignore the mode of `mkdir`. The folder is then closed by its list: the owner gets all, and the inheritable entries become inherit-only.

## An output that replaces another

No call tells whether two hidden ids are the same.

| Option | Outcome |
| --- | --- |
| Make the work's folder inside the old output, to inherit its group | Not built. It would be right after `chgrp -R`, but would open a single file that had been given to another group. |
| Trust an old output whose change times show no `chgrp` | Not built. A link moves those too, and a later `chmod` of the folder hides one. |
| Always close the new one to the hidden ids, and warn | Only as the last resort, for Python jobs and for a change that is made while the job runs. A lab would find its release closed after days of work. |
| **Refuse when planning, if anybody's right to read rests on such an id** | Chosen. An output that everybody can read, or only its owner, is replaced as before. |

That refuses an untouched output in a group's closed folder too, which is the price. Moving it away and reusing it takes one command.

Planning also gives a trial file each kind of access that the old output has, so a refused `chmod` shows before the work.

## What was not tried

There was no server with NFS 4 ACLs. The lists' algebra has a property test against the rule of RFC 7530, and a refused `chmod` is injected. Containers are tested with `unshare --user`, which maps what Apptainer does.
