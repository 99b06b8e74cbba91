# A shared script found nothing beside itself

**Showed.** `python $LOGSTEP_SHARED/m.py` could not import a shared module. A script that looked for masks beside `Path(__file__).resolve()` found none, and the job gave a wrong answer with status 0. SQLite could not open a shared database.

**Found by.** A tester of the clients.

**Cause.** Each name is a link to a file in memory, whose real path is `/memfd:logstep-shared (deleted)`.

**Fix.** In the host's folder, a script of up to 1 MiB is a copy and no link (`shared/memory.rs`). It is known by `#!` or by its ending. The copies have the sticky bit, by which
[the guard](new-launch-guard-deletes-a-planted-folder.md) of a killed host tells them from files that it must leave.

**Open.** Any other shared file still has no real path, which SQLite needs, and `zstd` without `-f`. Name the original for those.
The copies went no further since they cannot be sealed: as root, one task's stray write would change another's data. A host without a disk would also hold each file twice.
Nor is there a copy if the host's `/tmp` is full, if the links are in the state folder, or of a script with `#!` if `/tmp` runs no programs. Only [a mount of our own](new-launch-links-in-tmp.md) would do for all.

**Test.** In `streaming`: `a_shared_script_finds_the_other_shared_files_beside_its_real_path` and `a_shared_script_can_be_run_though_tmp_runs_no_programs`.
Expected to fail: `known_issues::links::a_shared_data_file_can_be_opened_by_its_real_path`.

**Cost.** Shared scripts are written to the host's `/tmp`, where root can edit them. They have the date of the copy. A `__pycache__` beside them stays after `kill -9`.
