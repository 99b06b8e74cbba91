# The search for a command's files hung, refused unchanged jobs, and still missed some

**Showed.** After [the search was widened](new-stream-named-file-not-compared.md):

- Planning hung, or overflowed its stack, if a mapper imported a large package from `$PYTHONPATH`. It failed if some words led into `/proc`.
- A resume was refused for good, or hosts were excluded, if they had their own copies of `$BASH_ENV` or of a module. Yet hosts whose variables led to other versions worked together.
- A mapper that wrote a scratch script could run only once.
- A resume mixed two versions of a file in `--ref=$G.fa`, in `grep '>' ref.fa` within a string, in the condition of a retry loop, after a comment with "while", or of a module in a here-document or after `perl -M`.

**Found by** a tester of that fix.

**Cause.** All that the environment or a guess led to was a script, known by the planner's path, and its folder was one more in which every word was tried.

**Fix.** `scripts/environment.rs` knows `$BASH_ENV` and imported modules by their variable, and each host checks its own copy. They add no folders. What `pip` has recorded as installed is left out, and so are
the lines of `$BASH_ENV` that only set a variable such as `SLURM_JOB_ID`. What these name, and what is only guessed at, is a bystander, and at most 200 of those are searched for more names.
A folder is the system's by where it leads. A loop only waits if its condition is a test.

**Was left open.** An edit *while the job runs* goes unseen in a script that is only a bystander, as in `join("lib", "h.sh")`. Holding those to one version was tried, and is what broke the mapper with the scratch script: the two texts look alike.
A resume is refused, with the way out, for a changed file that is named but never read: a log that the job left alone, as in `L=log; tool 2>>$L`, or the input `in/6` if a script has the words `in` and `6`.
To leave those out needs the understanding of texts whose mistakes gave wrong answers.

**Test.** `used_files::such_a_change_stops_a_running_job` and `a_change_to_anything_else_neither_stops_a_job_nor_keeps_it_from_resuming`. They came with the watcher, below.

**Cost.** Each attempt looks for each such module along its variable, and reads it if the host's copy is not the planner's. A host whose `$BASH_ENV` differs in any other line does no work.

**Closed** by [watching the commands' processes](../../watching-jobs.md). The search is gone.
