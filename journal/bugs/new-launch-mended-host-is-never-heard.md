# A host that missed its mount for a second is never heard

**Showed.** The only host with some mount met `EACCES` or `ENOENT` there for one second, as a `stream` job started. It was excluded, and never came back, though it was sound from then on. All exited 0, and the output lacked that mount's files.

**Found by.** The check of the promises.

**Cause.** By reading: its answer loses the vote, and yet its table of mounts counts as heard. Its trial then fails in silence, since it finds more inputs than the launch has.

**Open.** No fix has been tried. Such an answer should not count as heard, and a trial that finds more should object.

**Test.** Expected to fail: `known_issues::inputs::the_only_host_with_a_mount_is_heard_though_it_is_denied_its_first_look`.

**Cost.** None. The warning that the host is excluded is the only sign.
