# A shared script finds nothing beside itself

**Showed.** `python $LOGSTEP_SHARED/m.py` could not import a shared module. A script that looked for masks beside `Path(__file__).resolve()` found none, and the job gave a wrong answer with status 0. SQLite could not open a shared database, and node could not start a shared script.

**Found by.** A tester of the clients.

**Cause.** Each name is a link to a file in memory, whose real path is `/memfd:logstep-shared (deleted)`.

**Was left open.** We put real copies of scripts in the host's folder: files of up to 1 MiB, known by `#!` or by their ending. They had the sticky bit, by which
[the guard](../launch/new-launch-guard-deletes-a-planted-folder.md) of a killed host knew that it might delete them. That mended both scripts. But a tester of the fix broke it in three ways, and it was taken out:

- The copies lay under `/tmp`, where every account can write. node looks for `node_modules` in all folders above a script, and many Python scripts put the folder above theirs on the path.
  So another account's `/tmp/node_modules/helper.js` or `/tmp/json.py` ran as the job's user, and wrote its output, with status 0. A deeper folder would not stop node.
- Where `/tmp` runs no programs, a script without `#!` could no longer be run.
- Data was taken for a script, such as a GTF that starts with `#!`. The copy was newer than its index, and had no seal, so as root one task's stray write reached the later tasks.

Only [a mount of our own](../launch/new-launch-links-in-tmp.md) would give sealed files a real path. So have a script look in `$LOGSTEP_SHARED`, or name the original, as for SQLite, and for `zstd` without `-f`.

**Cost.** None.

**Closed** along with [watching the commands' processes](../../watching-jobs.md). A file of up to 16 MiB now has a read-only copy in the state folder, which has none of those three flaws. A larger one still has no real path, as the guide says. The test is `used_files::small_shared_files_have_real_paths`.
