# A program in the background held its task for as long as it lived

**Showed.** `daemon >/dev/null &` hung the task if the word `wait` was anywhere in the command.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Its watcher held the task's output open, and a guess from that word decided whether it got one.

**Fix.** Every background job has a watcher, which takes over the job's redirections. So it holds only what the job
holds.

**Test.** `a_background_job_that_has_let_go_of_the_output_does_not_hold_up_the_task`.

**Cost.** A background job with both a redirection and a substitution that could tell the difference is refused.
