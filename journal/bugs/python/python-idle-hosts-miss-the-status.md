# Hosts that stood by exited 0 after the first host's `raise SystemExit(3)`

**Showed.** Below the `with` block, the first host's script exited with 3, and the others with 0.

**Found by.** A review.

**Cause.** Python does not tell its exit handlers the status. The script knew of it only by a stand-in for `sys.exit`, and otherwise told the others that all was well.

**Fix.** The watcher always tells them, and that stand-in has gone from watched scripts. As the script's tracer, it gets the status before the launcher can, which might then kill it. It fills `LOGSTEP_EXITS` at the same moment.
A script that has removed its state folder has no way left to tell the others, and they exit 0.

**Test.** `test_hosts_that_stand_by_exit_as_the_first_does_below_the_block` and the test after it, in `python/tests/test_script_files.py`.

**Cost.** One more system call in the watcher for each that it traces.
