# Python jobs

- [Tasks that each had a job of their own exited with 0, and no output](jobs-01-ranks-exit-0-without-output.md)
- [A resume can mix two versions of what only other code reads](jobs-03-python-resume-misses-unseen-inputs.md)
- [Python reruns gave the old answer after an edit](jobs-03-python-stale-reruns.md)
- [Rewriting a command changed its answer](jobs-06-rewriting-changes-the-answer.md)
- [`overwrite=True` deleted another job's output](jobs-08-python-replaces-foreign-output.md)
- [An unchanged script was refused, and a mended input cost the whole step](jobs-10-python-refuses-to-resume.md)
- [`logstep.read` gave copies of the script's classes](jobs-11-read-copies-classes.md)
- [Python workers differed from each other, unnoticed](jobs-12-workers-differ-unnoticed.md)
- [A damaged step became the output](jobs-13-python-publishes-damaged-step.md)
- [A thread that closed a file near the fork killed every worker](jobs-19-thread-closes-file.md)
- [A lock that a thread held at the fork stayed held in every worker](jobs-20-lock-held-at-fork.md)
- [A value with a field `nbytes` failed its task](jobs-21-value-named-nbytes.md)
- [A function's fork answered in its worker's place](jobs-22-fork-in-function.md)
- [The restart at `import logstep` found stdin empty](jobs-23-restart-repeats-effects.md)
- [`sys.exit(0)` in the `with` block gave status 0 and no output](jobs-24-exit-0-without-output.md)
- [A big-endian array came back little-endian](jobs-25-byte-order.md)
- [A buffer that was filled again gave its last value for every pair](jobs-26-value-changed-after-yield.md)
- [Every job failed once the script had imported a module of cffi's](new-python-cffi-module-fails-every-job.md)
- [A Python resume missed a command's files in other folders, and refused a folder that a task had removed](new-python-commands-and-used-up-folders.md)
- [One flipped bit in a step's index gave the next step some pairs twice](new-python-damaged-index-repeats-pairs.md)
- [A Python resume took other people's changes for the job's own, by their dates](new-python-dates-hide-a-change.md)
- [A `Counter` of two-letter keys was taken for pairs](new-python-dict-taken-for-pairs.md)
- [A kill as a script published left a hidden copy of the output](new-python-draft-left-by-kill.md)
- [What functions wrote to a file that they kept open was lost](new-python-file-left-open.md)
- [Any folder with an entry `runs` passed for a script's state folder](new-python-folder-with-runs-taken-for-state.md)
- [A Python task that met a full shared disk got its host excluded](new-python-full-disk-blames-host.md)
- [A script that ignores SIGCHLD took every failure of the program for success](new-python-ignored-sigchld.md)
- [A Python resume missed an edit to an input in `/tmp`](new-python-inputs-in-tmp.md)
- [After a kill, a later step's last file got an earlier step refused](new-python-kill-refuses-an-earlier-step.md)
- [A Python step that is killed before its clean-up keeps its map's output](new-python-killed-step-keeps-its-packs.md)
- [A late host put an old round's file under the running step](new-python-late-host-writes-an-old-round.md)
- [Steps that were saved after a kill at the very end of a run are discarded](new-python-late-run-loses-saved-steps.md)
- [A Python resume missed edits in later steps, in `python -m`, and behind a frame](new-python-later-step-misses-edits.md)
- [A script whose host lacked the output's mount could still publish there](new-python-lone-host-publishes-privately.md)
- [One error of a client's connection failed a script at once](new-python-lost-server-fails-a-script.md)
- [The notes of what functions had read were not synced, and their loss hid an edit](new-python-notes-not-synced.md)
- [A script's output and its last saved step could be changed through each other](new-python-output-linked-to-saved-step.md)
- [`overwrite=True` takes a command's word for the old output](new-python-outputs-name-as-a-word.md)
- [A resume mixed two values of a variable that seemed to be only logged, or two listings of a folder](new-python-parameter-taken-for-a-message.md)
- [A Python script failed if a node's port was taken between two steps](new-python-port-taken-between-steps.md)
- [A script published on its own host's view](new-python-publishes-on-one-view.md)
- [Hosts that all write one file in each round may refuse an unchanged resume](new-python-quicker-host-refuses-a-resume.md)
- [Compiled code refuses a global array, which is read-only](new-python-read-only-array-refused.md)
- [The README's k-mer example failed on an empty file](new-python-readme-example-on-empty-file.md)
- [A damaged step was done again with other files, and gave a wrong answer](new-python-repair-gives-another-answer.md)
- [Hosts could not read a step that had just been done again](new-python-replaced-step-not-found.md)
- [An output that was restored from a backup could never be replaced](new-python-restored-output-blocks-overwrite.md)
- [A Python resume mixed two versions of a file that it could have compared](new-python-resume-mixes-used-files.md)
- [A Python resume could mix two versions of what each launch makes anew](new-python-resume-mixes-what-the-script-makes.md)
- [A resumed Python script read the notes of every host](new-python-resume-reads-all-notes.md)
- [`overwrite=True` discarded the earlier steps of a script that was running](new-python-running-script-overwritten.md)
- [A script whose functions used long doubles or an open xarray file could never resume](new-python-same-value-other-digest.md)
- [A script that begins by clearing its folders resumed without its tasks' files](new-python-script-clears-its-tasks-files.md)
- [A script that begins its result file anew resumed without what tasks had put there](new-python-script-empties-its-tasks-file.md)
- [A `seed` on one generator hid that tasks shared another](new-python-seed-excuses-other-generators.md)
- [A saved step's part from another run was believed](new-python-stale-part-believed.md)
- [A script used a folder that another account had put in the place of its state folder](new-python-state-folder-swapped.md)
- [A script failed for nothing once its finished job's state folder was removed or moved](new-python-state-removed-or-moved.md)
- [A step began while another host's script was writing its file](new-python-step-begins-before-its-file-is-written.md)
- [A damaged step was done again, and the later steps were kept though they no longer held](new-python-step-done-again-under-later-ones.md)
- [One build reused the steps that another had saved](new-python-steps-of-two-builds.md)
- [A script that was stopped between steps died by the signal](new-python-stop-between-steps.md)
- [A Python step failed if a task's program removed the task's file](new-python-task-uses-up-its-file.md)
- [A scheduler's signal cut tasks' programs short, and the tasks were saved](new-python-time-limit-saves-cut-tasks.md)
- [An unchanged Python job was refused, and could only go on by losing its work](new-python-unchanged-job-refused.md)
- [Sound Python scripts failed, or did not resume](new-python-unchanged-script-refused.md)
- [An edit that was undone revived a step whose files it had written over](new-python-undone-edit-revives-a-step.md)
- [A script's later steps were done by another build](new-python-upgrade-between-steps.md)
- [A Python resume mixed versions of things that the guide says are compared](new-python-uses-that-were-not-noted.md)
- [The hosts of a Python job can work with different values of a variable](new-python-variable-differs-by-host.md)
- [With no fault, a Python task that waits for long is started over](new-python-waiting-task-started-over.md)
- [A Python job cannot always tell its own writes from other people's](new-python-who-wrote-a-file.md)
- [A step hung if the script had computed with dask, Numba or LightGBM](new-python-worker-waits-for-lost-threads.md)
- [Workers repeated the draws of a quasi-random generator, or of one that they made themselves](new-python-workers-repeat-draws.md)
- [A resume missed a constant that only a query named](python-constant-in-a-query.md)
- [A rerun is refused once a later step has folded SQLite's log into its database](python-database-log-bars-rerun.md)
- [A Python job cannot resume once `STATE/runs` is deleted](python-deleted-runs-bars-resume.md)
- [Files are lost in the folder of an earlier call](python-earlier-calls-folder.md)
- [An input that was edited between two steps got into the output in both versions](python-edit-between-steps.md)
- [`overwrite=True` is refused for a launch that has exited](python-ended-launch-bars-overwrite.md)
- [Every host wrote to a file that was opened for an update above the `with` block](python-every-host-writes-an-early-file.md)
- [A failed script left status 0 in `LOGSTEP_EXITS`](python-failure-leaves-exit-0.md)
- [The guards on a script's files missed those in `$TMPDIR`, and after a `chdir`](python-guards-miss-other-folders.md)
- [Hosts' scripts could differ in a pipe, and a notebook in its settings](python-hosts-differ-unseen.md)
- [A host that stood by took the sound first host's place in any step of over 30 s](python-idle-host-deposes-the-first.md)
- [Hosts that stood by exited 0 after the first host's `raise SystemExit(3)`](python-idle-hosts-miss-the-status.md)
- [A script that joined a running job cleared its files](python-joining-script-clears-results.md)
- [With a host lost, each later job of a script waited 95 s](python-later-job-waits-thrice.md)
- [A step failed if a task listed the folder of the script's log](python-listing-misses-the-log.md)
- [A script that writes a Makefile and runs `make` cannot be resumed](python-make-bars-resume.md)
- [A script that points a link elsewhere between steps fails](python-moved-link-fails-job.md)
- [Under MPICH, a `print` in one rank failed the next rank of that host](python-mpich-leaks-pipes.md)
- [Other hosts' scripts deleted, doubled or lost a job's files](python-other-hosts-spoil-files.md)
- [What a script read while logstep was at work did not count](python-reads-during-a-step.md)
- [A reducer that was done again found its own earlier change](python-reducer-adds-twice.md)
- [A Python job fails if its working folder's file system is mounted again](python-remount-fails-job.md)
- [A resume erases what saved tasks have printed to the script's file](python-resume-erases-what-tasks-printed.md)
- [A Python resume or rerun emptied results, or read a later round's files](python-resume-spoils-files.md)
- [A script that asked for its own file decided otherwise in a resume](python-script-asks-for-its-own-file.md)
- [On NFS, a script missed the files that other hosts' tasks had made](python-script-misses-files-on-nfs.md)
- [On GlusterFS, a script read a stale copy of what other hosts' tasks had written](python-script-reads-stale-file.md)
- [The first guard on a script's files missed some cases](python-script-sees-its-own-files.md)
- [Workers each went through what the script had opened](python-scripts-open-objects.md)
- [A pause of 2 s let a second script wreck a running Python job](python-short-pause-is-overwritten.md)
- [The guard on a script's files refused three everyday scripts](python-sound-scripts-never-resumed.md)
- [A script that was started twice was refused, and one out of reach lost its steps](python-started-twice.md)
- [After a caught failure, every later step seems to fail](python-steps-after-a-caught-failure.md)
- [After the loss of its first host, a Python job read two versions of a file](python-successor-forgets-first-reads.md)
- [A Python job stood still while one host's script was suspended](python-suspended-script-holds-up-all.md)
- [A step that used SymPy failed for a shared random generator](python-sympy-fails-step.md)
- [A task's thread or program is killed while it still writes](python-task-leaves-work-running.md)
- [`undo` did not bring back a Python job's work](python-undo.md)
- [A task that woke from a pause put an old round's file over a newer one](python-woken-task-writes-an-old-round.md)
- [A script that worked before `import logstep` cannot resume unchanged](python-works-before-import.md)
- [A caught failure failed later steps, hid a mended input, or barred the resume](caught-failure-shifts-the-steps.md)
- [A step that was killed at its end ignored a corrected input](sealed-step-misses-an-edit.md)
- [A resume mixed two versions of a table that SQL names, or of a function that a pickle names](resume-misses-unnamed-definitions.md)
- [NumPy from `pip install --target` failed a job](target-folder-taken-for-own-code.md)
- [A resume missed a cut file, a killed attempt's file, or a purge of its own disk](purges-that-a-resume-missed.md)
- [Keys shared `$TMPDIR`, and `$LOGSTEP_OUT` if they read the variable](keys-share-their-folders.md)
- [A generator of tasks that cleared its items gave empty tasks](generator-of-tasks-is-drained.md)
- [A resume missed a constant from `__main__`, a docstring or an annotation](resume-misses-main-and-docstrings.md)
- [A pysam file with `threads=2` hung every task](pysam-threads-hang-workers.md)
- [`undo` did not stop a script, and left the undone tasks' files](undo-between-steps.md)
- [Tables' values changed on their way to `reduce`](tables-types-guessed-in-each-bucket.md)
- [A step on tables cost the square of its tasks](tables-cost-tasks-times-buckets.md)
- [`write="parquet"` dropped the functions' own files](tables-rewriting-drops-files.md)
- [A step hung once the script had used Polars](polars-step-hangs-after-a-look.md)
- [Small values failed as one large value](small-values-fail-as-one.md)
- [The hour that the clocks repeat was reduced twice](repeated-hour-is-reduced-twice.md)
- [A big-endian masked array lost its fill value](masked-array-loses-fill-value.md)
- [A missing bin was written as a huge interval, and lost notes failed each resume](missing-bin-and-lost-notes.md)
