# A resume of `stream` mixed two versions of a data file that is not shared

**Showed.** A mapper read a table that was neither an input nor given with `--share`. It was edited between a stop and
the resume, and the output had lines of both versions. An installed program that was upgraded did the same.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Only inputs, shared files, scripts and named variables were compared, since no text tells a table from a log.

**Fix.** A table stands still while the job runs. So the plan has a version of each file that a command or its scripts name, and of each program that they find
on the `PATH` (`Setting::while_still`). Each attempt looks at those of all commands as it ends, and marks in the scratch folder those that have changed. A new date alone is no change, up to 256 MiB.
A resume compares the rest. The marks go with the saved work. A program among the system's is known only as that, so a forgotten `module load` is a change.
Left out are what a loop that only sleeps waits for, and what is new or gone. [Any word counts as a name](new-stream-named-file-not-compared.md).

**Was left open:** a file whose name is put together, or that only a program knows. And a table that is edited while the job runs looks like a log that a program appends to, and only one of those runs may be refused.

Two coarser rules were built, and taken out, since each stopped a sound job:

| Rule | It caught | It broke |
| --- | --- | --- |
| A named file that is new or gone is a change | A table that came between two launches | The resume of any unchanged job whose program makes a file, as in `sort -o run.log` |
| A named file may only grow as the job runs | A table that was rewritten, while a log could be appended to | Every attempt of a program that begins an old log anew |

We also tried to see what commands really open, with a library like `reaper.c` that every program inherits, and that wraps `open`, `openat` and `fopen`. It was not kept.

| The table is read by | Outcome |
| --- | --- |
| `cat`, `awk`, Python | Seen, among some 80 files that Python opens as it starts |
| A statically linked program, as many released tools are | Not seen, and nothing shows that |
| A program under `env -i`, or `subprocess.run(..., env={})` | The same |
| A program with other mounts, as in a container | Not seen, and the loader complains on stderr |
| A program built with AddressSanitizer | **It refuses to start** |

So it could only add to the search of the texts, and it breaks commands that work. What it finds would also have to be saved with each task, and looked at by each resume: ten million files, if each
task reads one of its own. `ptrace` and seccomp see every program, but take away the rights of those that are setuid, such as Singularity's, and sites forbid them. `fanotify` needs root.
To compare every file near the job would refuse an unchanged one for its scheduler's log.

**Test.** `used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used` and `such_a_change_stops_a_running_job`. They came with the watcher, below.

**Cost.** One `stat` of each such file for each attempt, and planning reads those of up to 256 MiB, as each node does after a `touch`. A larger one that is copied anew for each launch is taken for changed. Settings have a new field in the saved state. A resume is refused for a named file
that does not matter, if it changed between the launches, or only in attempts whose nodes were killed. The refusal gives a `mkdir` that keeps all saved work.

**Closed** by [watching the commands' processes](../../watching-jobs.md). It sees static programs too, and absences, and tells a task's own writes from edits.
