# One test's mount changed what another test's hosts did

**Showed.** Two tests of disputes between hosts failed in CI, and passed when they were run alone.

**Found by.** CI.

**Cause.** Hosts compare their tables of mounts, and each test's hosts began with a copy of the table that all tests shared. Every rig, and the test of a full disk, added a mount to it for a while.

**Fix.** A test's thread moves to a mount namespace and a network namespace of its own before its first job or rig. So ports and abstract sockets are not shared either.
The harness also no longer reaps a command that it may still signal, since process ids soon pass to other tests.

**Test.** `harness::machine::a_mount_or_a_port_of_one_test_is_none_of_anothers`.

**Cost.** The process tests see no interface but loopback, except on the rig.
