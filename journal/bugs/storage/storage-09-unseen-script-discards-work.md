# One failed look at a script made `--overwrite` discard all saved work

**Showed.** After one EIO on `stat ./map.sh`, the script counted as gone, and the saved work was discarded. A script
that was off the `PATH` for once did the same.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The search took any error for absence. So did the looks at input folders.

**Fix.** Every look goes through `look.rs`, where only "no such name" is absence, and any other error fails the plan. A
script can still be hidden by the environment or by a refused permission. So if nothing differs but that scripts or
variables are no longer found, `--overwrite` refuses and names them (`Job::may_be_hidden`).

**Test.** `streaming::a_script_that_cannot_be_seen_for_once_costs_no_saved_work`.

**Cost.** To go on without such a script, and with the same command, takes a new state folder.
