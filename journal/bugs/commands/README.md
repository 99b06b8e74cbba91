# `stream`, and what tasks use

- [`--each` kept the results of an old tool, or of an old pattern](each-keeps-outdated-results.md)
- [A cut gVCF was refused for ever](refused-gvcf-is-never-made-again.md)
- [A closed folder on `$PATH` refused every `--each`](closed-folder-on-path.md)
- [`--each-memory` missed what outlived the shell](each-memory-misses-background.md)
- [A program that is killed to the left of `&&` loses its lines](jobs-02-failure-before-and.md)
- [An edit to a script left the old output in place](jobs-04-stale-scripts.md)
- [With no fault, a second attempt truncated a Python task's file](jobs-05-second-attempt-truncates-file.md)
- [A second attempt could spoil a file that a `stream` mapper writes](jobs-05-stream-second-attempt-spoils-file.md)
- [`--overwrite` dropped the files of a list that was a pipe](jobs-09-list-read-twice.md)
- [The batch script believed an old state, or requeued for ever](jobs-14-batch-script.md)
- [A compressed file that was cut to nothing passed for an empty input](jobs-15-empty-gzip.md)
- [The word count in `stream --help` was not its pipeline's](jobs-16-help-example.md)
- [Two files with no newline changed places unnoticed](jobs-17-swapped-files.md)
- [A program in the background held its task for as long as it lived](jobs-18-daemon-holds-the-task.md)
- [Slurm hosts that share a machine made one vote](jobs-27-hosts-of-one-name.md)
- [Links to `$LOGSTEP_OUT`, and within it, led nowhere](links-to-out.md)
- [Under `mpirun`, `--each` ran another program than the user's](mpirun-runs-a-logins-programs.md)
- [The thread that starts commands lost signals, and had its children killed](new-output-starter-loses-signals-and-kills-children.md)
- [A function from `$BASH_ENV` was not the one that bash would have run](new-stream-bash-env-function-replaced.md)
- [A `$BASH_ENV` that redirected stderr hid failed stages, and hung `eval`](new-stream-bash-env-redirects-stderr.md)
- [Under `ssh`, what `~/.bashrc` printed went into the output of `stream`](new-stream-bashrc-under-ssh.md)
- [A program that died of a broken socket was excused by another pipe](new-stream-broken-socket-once-excused.md)
- [What `eval` or `source` was given could be skipped, with status 0](new-stream-eval-text-lost.md)
- [`source env.sh; tool`, `module load` and `a | grep -q x && b` no longer ran](new-stream-everyday-idioms-refused.md)
- [A late host whose difference was excused exits 1 at the end](new-stream-excuse-lapses-too-soon.md)
- [An exported function wrote wrong bytes if a sourced file called it](new-stream-exported-function-loses-accents.md)
- [The same commands cannot resume if the hosts differ in their locale](new-stream-hosts-locales-block-resume.md)
- [A mapper whose input never came, or whose retry hung, was not taken over](new-stream-hung-attempt-not-taken-over.md)
- [A mapper that a scheduler's signal had cut short was saved](new-stream-interrupted-mapper-counts.md)
- [`echo $MSG` was refused if the message began with a function's name](new-stream-message-taken-for-a-call.md)
- [A missing `$BASH_ENV` passed for unchanged](new-stream-missing-start-up-file.md)
- [Modules that were loaded in other ways, and the files beside them, were not compared](new-stream-module-path-mixes.md)
- [Three more spellings let `stream` mix two versions](new-stream-more-spellings-of-a-module.md)
- [A resume of `stream` mixed two versions of a file or a script that was named in full](new-stream-named-file-not-compared.md)
- [`stream` took logstep's own files for input](new-stream-own-files-read-as-input.md)
- [Some variables that a command names were not compared](new-stream-parameter-taken-for-a-host-name.md)
- [A resume of `stream` mixed two versions of a data file that is not shared](new-stream-resume-mixes-unnamed-data.md)
- [A last backslash, `eval break` and `caller` did not do what they do in bash](new-stream-rewriting-changes-meaning.md)
- [The search for a command's files hung, refused unchanged jobs, and still missed some](new-stream-search-reached-too-far.md)
- [A shared script finds nothing beside itself](new-stream-shared-file-has-no-real-path.md)
- [A program that was killed in text that logstep had not seen cost lines](new-stream-text-that-runs-unseen.md)
- [A harmless failure in a trap that `$BASH_ENV` sets failed the job](new-stream-trap-from-bash-env-fails-job.md)
- [A `--whole-files` task timed out while logstep read what its mapper had left](new-stream-unread-rest-times-out.md)
- [A script that is never run kept a job from resuming](new-stream-unrelated-script-blocks-resume.md)
- [A variable that differed between hosts was mixed into the answer, and then blocked the resume](new-stream-variable-differs-by-host.md)
- [An edit was missed if a task had written the file, or only its mode or type had changed](new-stream-written-file-not-compared.md)
- [Timed waves started reducers again and again, and shrank to one key](new-timed-waves.md)
- [A Slurm task waited for others that had been told to stop](signalled-tasks-are-awaited.md)
- [`--assume-unchanged` was ignored for a compressed input of `stream`](stream-assume-unchanged-ignored-for-gzip.md)
- [An early signal left a process of `stream` behind](stream-early-signal-leaves-a-fork.md)
- [A failed last stage counted, and a sound command failed](stream-failed-stage-counts.md)
- [`stream` read every input at every launch](stream-inputs-recalled-from-tape.md)
- [`stream` read every input at each launch, and so recalled it from tape](stream-recalls-inputs-from-tape.md)
- [A damaged copy of a shared file, or a swept link, changed the answer](stream-shared-file-unchecked.md)
- [A sick host's trial empties the file of a finished task](trial-spoils-a-finished-tasks-file.md)
- [A file's date changed, and mixed a resume](used-date-mixes-resume.md)
- [`$WINDOW` differed between hosts, and Snakemake's variables cost all saved work](used-everyday-variables.md)
- [A resume did not miss a file that a saved task had made in a folder, and renamed with it](used-file-in-a-renamed-folder.md)
- [A finished job stood under a `PATH` that found another tool](used-finished-job-other-path.md)
- [An attempt that is killed leaves half a file, which the next one uses](used-killed-attempt-leaves-half-a-file.md)
- [The leader's check of a large table of paths passed for a stall](used-last-check-taken-for-a-stall.md)
- [A resume took another job's files for those of its saved tasks](used-made-file-rewritten.md)
- [A moved project resumed with another tool, or lost its work](used-move-mixes-versions.md)
- [A new name directly in `/tmp` mixed a resume](used-names-in-tmp.md)
- [A new file in the working folder mixed a resume](used-new-file-mixes-resume.md)
- [On NFS, hosts that wrote one file lost each other's bytes](used-nfs-hosts-write-one-file.md)
- [The work of a host that lacked a mount counted](used-odd-host-counts.md)
- [A task's listing of a folder that it had made was not compared](used-own-folder-not-compared.md)
- [A new match of a pattern went unnoticed](used-pattern-misses-new-match.md)
- [A file in a folder that is named after the allocation was never compared](used-table-in-each-jobs-tmpdir.md)
- [Files that are used through `ssh`, `srun` or `docker` are not compared](used-through-a-server.md)
- [An edit of a table in /tmp mixed two versions](used-tmp-not-compared.md)
- [Two contents of a file went into one output if a task might have made the second](used-two-contents-excused.md)
- [A link in a `#!` line, and six rare calls, hid a file from the tracer](used-untraced-ways-to-a-file.md)
- [A resume of 0.1.0's work mixed versions that 0.1.0 refused](used-upgrade-mixes-versions.md)
- [`--assume-unchanged` had to be repeated until a launch saved something](used-word-lapses.md)
- [A background job or a daemon left half a file](watch-background-job-leaves-half-a-file.md)
- [A file whose write had failed was published](watch-failed-write-is-published.md)
- [The fence refused calls that change nothing, and missed `chattr`](watch-fence-refuses-harmless-calls.md)
- [A kill between the tracer's look and its wait was put down to an outsider](watch-kill-between-look-and-wait.md)
- [Before Linux 4.8, tasks listed different names in `/tmp`](watch-old-kernel-order-of-stops.md)
- [A write through a read-write open was lost](watch-update-is-lost.md)
