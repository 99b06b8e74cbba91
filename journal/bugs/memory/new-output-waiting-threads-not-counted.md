# The estimate for `ulimit -u` left out the threads that wait for commands

**Showed.** With 64 threads, under the very limit that the refusal asked for, a pipeline of four programs met "fork: retry", which it had not before.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each running command and each node now has [a thread that waits for it](../commands/new-output-starter-loses-signals-and-kills-children.md), and the estimate had not grown.

**Fix.** It counts two more for each worker, and two more for each node.

**Test.** `each_worker_has_room_for_two_calls_of_four_processes_and_their_waiting_threads`.

**Cost.** Where that limit decides the default number of threads, there are a sixth fewer.
