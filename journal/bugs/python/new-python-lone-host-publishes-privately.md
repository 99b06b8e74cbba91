# A script whose host lacked the output's mount could still publish there

**Showed.** The state folder is shared, but one host lacks the output's mount, and the others die after the last step.
That host put the output on its own disk, and exited 0.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Hosts [compared their views](new-python-publishes-on-one-view.md) only as they published, and one that heard
of no other went on. Nor did a host wait if the bare mount point lay on the state folder's file system.

**Fix.** Each host leaves its view in the state folder as it enters the job (`_views`), so the dead have votes too. A
host publishes at once if a second shares its view and none disputes it, or if the state folder lies in the output's
parent. Otherwise it waits 30 s, and then needs more hosts of its launch than any other view has. A host on its own
publishes only if no host of any launch has seen another folder. If no other has ever started, its view is the only one
that there is, as for a script on one machine.

**Test.** `test_a_lone_survivor_does_not_publish_in_a_folder_that_it_alone_sees` and
`test_a_lone_survivor_publishes_where_most_of_the_dead_would_have` in `python/tests/test_safety.py`.

**Cost.** One against one is refused on both, as the engine does, and the steps stay saved. One wrong mount delays the
output by 30 s. An output on another file system has a hidden link beside it until it is published.
