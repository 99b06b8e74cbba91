# A script whose host lacks the output's mount can still publish there

**Showed.** The state folder is shared, but one host lacks the output's mount, and the others die after the last step.
That host puts the output on its own disk, and exits 0. The steps stay saved, so a sound host can still publish them.

**Cause.** Hosts [compare their views](new-python-publishes-on-one-view.md) only as they publish, and one that hears of
no other goes on. Nor does a host wait if the bare mount point lies on the state folder's file system.

**Open.** No fix has been tried. Refusing to go on alone would fail every sound lone survivor. So would comparing views
as the job begins, where the host that has died is the one with the wrong mount.

**Test.** `test_a_lone_survivor_does_not_publish_in_a_folder_that_it_alone_sees` in `python/tests/test_safety.py`, which
is expected to fail.

**Cost.** None.
