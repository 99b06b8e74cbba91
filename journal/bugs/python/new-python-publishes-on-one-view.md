# A script published on its own host's view

**Showed.** A host that lacked the output's mount put a private copy there, and exited 0. A host with a wrong mount over
`runs` in the state folder published an output that every later launch refused as foreign.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The engine's checks of mounts end with the last step, and the script had none of its own.

**Fix.** `runs` must be on the state folder's file system. A host whose output is on another leaves a sign there, and
publishes once a second host has seen the same. After 30 s it goes on alone, unless another host sees another folder.

**Test.** `test_a_host_does_not_publish_in_a_folder_that_it_alone_sees` and
`test_a_host_with_a_wrong_mount_in_the_state_folder_publishes_nothing` in `python/tests/test_safety.py`.

**Cost.** An empty file for each host in the state folder. A lone survivor waits 30 s if the output is on another file
system. The host with the wrong mount [exits with an error](../open/new-python-gives-up-between-steps.md).
