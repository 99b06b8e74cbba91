# Tests raced the jobs that they watched

**Showed.** Six process tests failed now and then on a crowded machine, with nothing wrong in the job.

**Found by.** The review of the flaky tests, at bc4a6a6.

**Cause.** Each relied on being quick enough. The table has the details.

**Fix.** Each now waits for a sign, or holds its job.

| Test | The race | Now |
| --- | --- | --- |
| `stalls::a_reducer_that_stalls_once…` | It started three jobs before it looked at the first. It also forbade a second attempt at a late task, which is allowed | Three tests. Every task runs, and no attempt follows the stall |
| `stalls::a_save_whose_write_never_returns…` | The fault was in one pack, which a host with no finished task never writes | It is in each pack of that host and epoch |
| `watching::a_running_job_has_a_live_view…` | The tasks ended before the view began | They wait for its first frame |
| `sealing::*` | The gate read the variables of every process on the machine, for so long that the commit counted as stalled | Only those of its own job |
| `scale::no_process_of_200…` | It counted 124 sockets, two minutes after it had listed the processes. Most of those were short `sleep`s, and its own reducers use up all process ids in under a minute. So it most likely counted a stranger's. This was not reproduced | The job is stopped for the listing and the count, and a failure names the process |
| `answers::a_mappers_background_child…` | It kills the first of a host's nodes, and the harness took a mapper's orphaned shell for one. That came first if process ids had just wrapped: 6 runs of 16 with the wrap forced | Only logstep's own program is a node: 0 of 16 |
| `groups::hosts_that_arrive…` | Hosts had three seconds to reach the job (never seen to fail) | It waits for their links |
| `large_files::a_job_resumes…` | The job could end before the kill (never seen to fail) | Its reads are held in the middle of the file |
| `examples::ten_million_tasks…` | The same | Its parts are held |
| `sick_hosts::some_seconds…` | The outage lasted until the test's thread woke, and might begin after the last task (never seen to fail) | The tasks time it, and the last fifty wait for it |
| `sick_hosts::so_is_one_that_loses_a_shared_file…` | The sound host could read the whole file before the other had missed it: 1 run of 289 | Its reading is held until then |
| The engine's `shared::tests` | Two forbade any second reading, which the design wants once a reader straggles. One failed at a load of 100 | They are as strict, and give hosts an hour's patience. Beyond a minute, that now also widens the margin for a straggler. So does `answers::shared_files_reach…` |
| `launchers::*` | Two runs of the tests could draw the same ports. One test left its `srun` behind | Ports are reserved, and `srun` is dropped with the test |

The exact counts of attempts in `saved_work`, `resume` and `strays` were read against second attempts, and stay. Each begins
once the tasks are saved or the host is dead, and dealing a saved task again is the very thing that they forbid.
The NFS test's kernel comes from the same mirror as the other packages, now with retries.

**Test.** Those above.

**Cost.** None.
