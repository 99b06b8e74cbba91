# Each host writes a folder of links in its own `/tmp`

**Showed.** The guide promised that nothing is written outside the output and the state folder. A host now makes a private folder
of links, and `kill -9` of the whole host can leave it until logstep next starts there. It holds names, and no data.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** It came with the fix of [mounts 4](mounts-04-shared-files-lost-with-the-mount.md), a wrong answer, which was worse.

**Open.** Commands open shared files by name, so some folder must hold the names, and it must not depend on shared storage.
The only folder that is written nowhere is a mount of our own. An ordinary user can make that only in a user namespace, which RHEL 7 and
many sites forbid. So it was not built.

**Test.** Expected to fail: `known_issues::links::the_links_to_the_shared_files_are_made_nowhere_else`.

**Cost.** None.
