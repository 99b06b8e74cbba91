# A finished job stood under a `PATH` that found another tool

**Showed.** The command exited 0 over the old tool's output. So it did under another `PYTHONPATH` or `BASH_ENV`. 0.1.0 refused that.

**Found by.** A review.

**Cause.** The environment is deleted at the end, since it may hold secrets.

**Fix.** Search paths are kept, and the table has the names of the system's programs and libraries too. `PATH` and `LD_LIBRARY_PATH` are searched again for each name, so a folder that changes nothing is no difference. An interpreter's variables count if it was run.

**Test.** `variables::a_finished_job_is_refused_if_its_programs_or_modules_would_now_be_found_elsewhere`.

**Cost.** Some dozens of entries in the table. Jobs that 0.2.0 has finished have no search paths to compare, and Python jobs compare only their modules.
