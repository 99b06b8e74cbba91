# Pauses or kills from outside get a sound task blamed

**Showed.** The nodes of three hosts were paused for twice `--suspect-after`, again and again, under one long task. The fifth pause failed the job.
So did the fifth kill of a task's node, and the fourth of its command. Our first fix moved that to the 24th kill of a node, and had a lone host give up at the 33rd.

**Found by.** Checks of the fixes, and a review of the design.

**Cause.** So that [a task that stops its node](new-control-task-that-stops-its-node.md) was named, each silence counted as a crash of the node's calls. Kills were counted too, and a killed command was an error like any other.

**Fix.** After a pause by a signal, the host has the node go on, and nothing counts against the task. [No number of kills](../../outside-faults.md#kills) of a node, a command or a Python worker counts either.
A kill does count at once if the job's own code has sent it, or the kernel may have, for memory, for `ulimit -t`, or within a container that the task has started. Any other counts once kills have gone on for half an hour with nothing saved.

**Limit.** There must be some such time. A daemon that always kills a task for its memory sends the same signal as a user who will soon stop, and up to any moment the two runs are alike. The first job must end, so the second does too.
The same goes for a debugger or a frozen cgroup that holds one node thirteen times. No saved work is lost. Under `--unwatched` nothing tells who has killed a command, so that is an error.

At first each task waited its own half hour, so a job of many did not end (seed 300000000001). The time now runs from the first kill of any task.

**Test.** `bad_tasks::any_number_of_pauses_counts_against_no_task`, the tests of kills in `outside_faults.rs`, `memory::a_command_that_the_kernel_kills_for_its_memory_is_not_taken_for_an_outsiders_victim`, and `test_a_task_outlasts_kills_of_its_worker`.
The half hour is tested in `health::tests`, and by the simulator's seeds from 300,000,000,000.

**Cost.** Such a daemon's victim is named after half an hour instead of five attempts. So is a Rust or `--unwatched` task that sends its own node `SIGKILL`. The watcher reads `/proc/vmstat` once for each command.
