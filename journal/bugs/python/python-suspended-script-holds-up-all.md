# A Python job stood still while one host's script was suspended

**Showed.** The script and its descendants were stopped. Their four tasks stayed with that host for as long as it lasted.

**Found by.** An independent driver of faults.

**Cause.** The engine is a child of the script's watcher, which is an orphan. So it ran on and answered for its host, while the workers stood still.

**Fix.** Once a script has been stopped for 10 s, its watcher stops the engine too, and wakes it with the script.

**Test.** `test_the_others_go_on_without_a_host_whose_script_and_workers_are_stopped` in `python/tests/test_whole_job.py`.

**Cost.** None.
