# `--overwrite` discards the work of a job that is paused on another machine

**Showed.** A job of one host was stopped by a signal. After twice `--suspect-after`, an edited command with `--overwrite` on another
machine discarded its saved work. The paused job is fenced, so no answer is wrong.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Its heartbeat stands still, and its port cannot be reached. Only a lock on the file server outlasts a pause and not a death.

**Fix.** Every host of an epoch holds a lock, on `plans/lock` or a file beside it that 16 share (`state/presence`), and `--overwrite` is refused while any does. Nothing else asks for it, and no host waits to get it.
At first only 16 hosts held one, and a job was overwritten if those died while the rest were paused.

**Open.** A mount whose locks are absent or local to each machine (`nolock`, `noflock`, `localflock`), and a job that is paused before it has them. No fix is possible there. Take two histories that are the same until
one instant, at which the job's machines, which the new command cannot reach, are frozen in one and lose power in the other. Neither sends anything afterwards, and the file server keeps nothing for them that lapses or can be asked for.
So the new command sees the same in both for as long as it waits, and must do the same in both. It has to overwrite the dead job (P52), and so overwrites the paused one. To refuse both would end every
requeue with an edited command. The same holds the other way round for a lock that the server keeps for a dead machine.

**Test.** `publishing::a_job_that_is_paused_on_another_machine_is_not_overwritten_until_its_lock_is_gone`, and the one before it. Expected to fail:
`known_issues::state::a_job_that_is_paused_on_a_mount_without_locks_is_not_overwritten`, and `a_job_whose_lock_has_outlived_it_is_overwritten`.

**Cost.** A thread on each host, and an open and a lock by each in each epoch. `--overwrite` of a job that has not ended opens a file for every 16 hosts. A server keeps the lock of a machine that has crashed: NFS version 4 until its lease
ends, version 3 until the machine is back, and MooseFS while it keeps that client's session (still there after four minutes). `--overwrite` is then refused, as it is if the server of locks hangs, and says which file to delete. A resume is not, nor is the same command with `--overwrite`.
On MooseFS, a holder that is killed while its storage is stalled does not exit until that answers, since closing the file is a request: five times of five, where it was one without the lock.
Only the owner can open the file, since a colleague who could read it could lock it too.
