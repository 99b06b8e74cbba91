# A Python resume missed an edit to an input in `/tmp`

**Showed.** A script was killed after step 1, an input was edited, and the resume published the old answer with status 0. No release had this.

**Found by.** `check/check.py --workload ChangingSmallPython --seed 7790`, with `--work` in `/tmp`.

**Cause.** [The watcher](../../python-scripts.md) takes `/tmp`, `/dev/shm`, `/run` and `/var` for each host's own, apart from the working folder. The inputs lay there.

**Fix.** The folder of a path that `tasks` names is compared wherever it lies, or the path itself if it is right in one of those. A file there that only a function names is still the host's own.

**Test.** `test_inputs_that_tasks_name_in_a_folder_for_temporary_files_are_compared`, in `python/tests/test_resumes.py`.

**Cost.** One pass over `tasks`. A folder there that does differ between hosts takes `host_path`.
