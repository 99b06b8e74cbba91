# The same commands cannot resume if the hosts differ in their locale

**Showed.** Only the first of three hosts had `$LANG`, as when it is started from a login shell, and the rest by ssh. A job of `cat` was stopped, and the same three commands were then refused: "the job has changed".
Two hosts that differ say that they "see different files". No work is lost, unless the user gives `--overwrite`, which the refusal offers.

**Found by.** A tester of the fix that [compares the locale and `$TZ`](new-stream-variable-differs-by-host.md), which brought it.

**Cause.** Commands get the planner's values, and those are saved. At a resume, each host that is asked for its opinion plans for itself, and compares its own values with the saved ones (`launch::survey`).
So hosts whose values were never used refuse, and outvote the rest. A first launch has nothing to compare with, and passes.

**Was left open.** No fix was built. The comparison stays, since an output that mixes two locales is worse. It is not enough that only the planner compares, since another host may plan the resume.
A resume would have to take its values from the saved launch, which a job's planning cannot see.

Give all hosts the values that the refusal says the job had. Its `mkdir` also lets the job go on with the saved work, but is only safe if the commands have no use for the values.

**Cost.** None.

**Closed** by [watching the commands' processes](../../watching-jobs.md). All hosts and launches use the variables that the job began with, so none is compared. The test is `variables::hosts_that_differ_in_their_locale_can_resume_their_job`.
