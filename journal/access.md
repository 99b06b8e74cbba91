# Who may read what is published

**The problem.** Everything is made in a private folder and renamed into place, so it has the access of the wrong folder. Three routines each mended
one side of that, for the top folder only. Independent tests found [a closed folder opened](bugs/access/access-closed-folder-opened-to-its-group.md),
[a default ACL ignored](bugs/access/access-delivery-ignores-default-acl.md) and [colleagues shut out](bugs/access/access-colleagues-shut-out.md).

**The rule** is in `io::access`, and `output::access` applies it to a tree just before its rename. A new file or folder is as if made in its place. A folder
that replaces one has that one's access, as it would if it had been emptied and filled again. A file that replaces one grants only what both would.

## Options

| Option | Verdict |
| --- | --- |
| Make a probe in each folder of the old output, and copy its access | No. It would write in a finished output, and a kill would leave a file that `verify` reports. |
| Compute all from the umask | No. Mounts with fixed modes or NFS 4 inheritance have rules of their own, and refuse a `chmod`. So what neither folder's group or default ACL decides is left as the file system made it. |
| Give a file the old file's access, as `cp` does | No. A default ACL or a umask that has been tightened since would not count. |
| Mask the modes against each other | No. The group bits of a file with an ACL are its mask, which was the first bug. Whole lists are compared, for every account that they can tell apart. |
| Copy a linked file whose access must change | No. That is a copy of 50 GB in the middle of a commit, which any number of hosts may be making. Planning chooses between links and copies, and a linked file is only ever closed further. |

## What was hard

- **A second publisher.** One that comes after the old output was renamed aside finds nothing to replace, and would open everything again. So it stops if
  the trash is there. One that is paused holds the old folder open, and looks at each old file before the new one.
- **A user outside the folder's group** cannot give it any file. A named entry grants that group its rights instead, and the user's own group gets the least that any
  account had. With 400 seeds of the test, seed 200 showed that the next `--overwrite` then lost that entry. So the folder now gets a default ACL too.
- **New names.** An independent test of the fix closed `cohort.vcf.gz`, and found its shards open after `--shards`. Nothing says which new file has an old one's data.
  So a file of a new name is held against everything whose name has gone.
- **The same test** found a closed output open after `--serial` was killed between its renames, and saved CRAMs readable once the state folder was opened for `status`.
  `--serial` now goes by the folder that was put aside, and the folders of work are closed themselves.

## Cost

A new output in a folder without a setgid bit or a default ACL takes a few more requests. Otherwise the publisher asks for the mode and ACLs of each file, and of
each that it replaces, on 16 threads. Only what differs is changed.

NFS 4 ACLs are copied whole from what is replaced, and never combined. A new file does not inherit one from an empty output folder, only from its parent.
