# A failed script left status 0 in `LOGSTEP_EXITS`

**Showed.** A script raised after its first step, and made no output. The folder held only `0`.

**Found by.** An independent test under `mpirun`.

**Cause.** Each step's engine left its own status.

**Fix.** The engines leave none. The watcher leaves the script's, and so does the script where it knows that: Python tells no exit handler of a `sys.exit`.

**Test.** `test_the_folder_of_exits_has_the_scripts_own_status` in `python/tests/test_script_files.py`.

**Cost.** The watcher's file comes a moment after the script has ended. `sys.exit` is wrapped on several hosts, and in an unwatched script with that variable. Hosts that stand by miss a bare `raise SystemExit(3)` below the block.
