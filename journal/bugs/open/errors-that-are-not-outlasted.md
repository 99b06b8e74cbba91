# Some errors of storage end a job at once, and one never does

**Showed.** No saved work is lost, and the same command resumes.

| Fault | What follows | Cause |
| --- | --- | --- |
| Storage is read-only for 3 s, as in a failover. Or one write of the leader's gives `EACCES`, `ENOMEM`, `ENFILE`, `EMFILE` or `EAGAIN` | All hosts exit with 1 at once, where 30 s of retries are promised | The leader retries only a list of errors (`node/leader/outages`) |
| One `EIO`, as a Python script's first host leaves the note that opens a step | All hosts exit with 1 | `leave_note` is not retried (`_lead.py`) |
| None, but clients cache absent names, as MooseFS does with `mfsnegentrycacheto=3` | Eight hosts failed within two jobs, with "No such file or directory" | Hosts make a phase's folder at once. A loser gets `EEXIST`, then `ENOENT` from its cache, and gives up (`store/run/folder`) |
| Removals fail on the leader's host alone | A job of seconds had not ended after 1,300 s, beside three sound hosts | The leader takes its probe's failed removal for a log that is down, and asks for an epoch. It gets a revision, and its deadline starts again (`node/leader/outages`) |

**Found by.** An independent test.

**Open.** No fix has been tried. Every error of the system should be outlasted for 30 s. Then another leader should try, under one deadline that no renewal resets.

**Test.** The first three rows have theirs in `known_issues::errors`, which are expected to fail. That of the cache only feigns its answers.
The last has none. Its loop takes over half a minute to show, and two tries with a small job did not meet it.
