# `--overwrite` discards the work of a job that is paused on another machine

**Showed.** A job of one host was stopped by a signal. After twice `--suspect-after`, an edited command with `--overwrite` on another
machine discarded its saved work. The paused job is fenced, so no answer is wrong.

**Cause.** Its heartbeat stands still, and its port cannot be reached. Storage and the network show just the same of a job that is dead.

**Open.** No wait is long enough, and never to discard would refuse `--overwrite` after every `kill -9`. Only a lock on the file server
outlasts a pause and not a death. But Lustre may be mounted without locks, and NFS version 3 keeps those of a machine that has crashed.

**Test.** Expected to fail: `known_issues::state::a_job_that_is_paused_on_another_machine_is_not_overwritten`.

**Cost.** None.
