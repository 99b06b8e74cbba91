# Files that are used through `ssh`, `srun` or `docker` are not compared

**Showed.** By reading only. Those programs hand their work to a server, whose processes are not the task's. So an edit of a file that only they read mixes two versions.

**Found by.** A review of the limits, among which this stood without a proof.

**Outside the contract.** That is the verdict of the design review of d638dbd3, which lists `ssh`, `srun` and `docker` so, and asks for no new rule. [The limits](../../../docs/limits.md#your-own-commands) say it. The answer can still be wrong.

The watcher sees such a program start, and could refuse it unless `--unwatched` is given. That would stop every job that runs its tools in a container, and was not built. To refuse only its resumes would stop each requeue, and miss an edit while it runs.

Taking the program's arguments for files that it reads was tried, with a wrapper in front of a stand-in server. It refused a sound job, `remote cp table result`: the watcher cannot tell an input from an output, and takes the server's write for an edit. It would also miss every file that no argument names.

**Test.** `test_a_resume_notices_an_edit_of_what_a_server_reads_for_its_tasks` is expected to fail.
