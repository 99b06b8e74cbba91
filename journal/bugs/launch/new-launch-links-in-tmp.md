# Each host writes a folder of links in its own `/tmp`

**Showed.** The guide promised that nothing is written outside the output and the state folder. A host now makes a private folder
of links, and `kill -9` of the whole host can leave it until logstep next starts there. It holds names, and no data.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with the fix of [mounts 4](mounts-04-shared-files-lost-with-the-mount.md), a wrong answer, which was worse.

**Limit.** Commands open shared files by their own names, as `bwa` opens `ref.fa.bwt` beside `ref.fa`. So some folder must hold those names. It cannot be on shared storage, which a host may lose in mid-task.
The names in `/proc/PID/fd` are numbers, and a deleted folder can hold none. That leaves a local folder, or a mount of our own. An ordinary user can mount only in a user namespace, which RHEL 7 and
many sites forbid, and in which setuid programs lose their rights. And a process that gets `kill -9` deletes nothing.

**Test.** Expected to fail: `known_issues::links::the_links_to_the_shared_files_are_made_nowhere_else`.

**Cost.** None.
