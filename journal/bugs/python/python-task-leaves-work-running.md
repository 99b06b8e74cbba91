# A task's thread or program is killed while it still writes

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). Any program that outlives its call now fails that by name, whether or not it looks idle, and so does work in a `multiprocessing.Pool`. Only pools' own processes and daemons stay. What is still unseen is in [the limits](../../../docs/limits.md#python). The rest of this page is about d638dbd3.

**Showed.** A function started `sort | xz >out`, or a thread that saved a file, and returned without waiting. The file was empty or cut short, with status 0 and no fault. Plain Python leaves it whole.

**Found by.** An independent test of the clients. Another found the first fix wrong both ways:

- It still lost the files of `timeout 60 tool >out &`, a new session, `multiprocessing`'s spawn, a `threading.Timer`, `Popen(stdout=file)` and a threaded program.
- It failed ordinary tasks: a kept tool with `2>x.log`, and work that was given up at a time limit.

A third found that the second fix missed a fork server's later children, and the callbacks of a `ProcessPoolExecutor`.

**Cause.** The task was saved at once, and its worker was killed at the step's end with all that it had started. The first fix went by how that had been started.

**Fix.** A call counts only once all that it has started has ended or stands idle (`_left_running`).

| What | Counts as ended or idle | Otherwise |
| --- | --- | --- |
| An executor of `concurrent.futures` | It has no work | The call waits, as Python does at its exit, and warns after 10 s |
| Any other thread | It is a daemon | The call fails after 10 s |
| A program, however it was started | None of its threads runs, and it has no shared file open that it only writes, other than a log: its standard error, a `*.log`, or one that it appends to | The call fails after 10 s |

What is left of a program that the function has killed, as `subprocess.run` kills only the shell at its `timeout`, has been given up, and is not waited for. So after `terminate()` on the shell of `gen | xz >f`, that file may be cut short.

Orphans are known by a resource limit that Linux does not use, and that they inherit. The worker does not adopt them, since a function that waits for such a process to disappear would then wait for a zombie.

To judge only where workers are killed was considered, and not built. The tasks are saved by then, so a rerun would take them, and a lost host judges nothing.

**Was open.** These are still killed in silence:

- A program that sleeps or waits for the network before it opens its file, or that updates it or writes it as a log. It looks like a server that the worker keeps. That holds for a `multiprocessing.Process` too: Python waits for one that is no daemon, but those of executors and managers are none either, and stay. To refuse every process that outlives a call would refuse those, and joblib.
- Work that is handed to a `multiprocessing.Pool`, or to an earlier call's program, and never waited for.
- Any program, on a kernel without `/proc/PID/task/TID/children`.

**Test.** `python/tests/test_left_running.py`. The last is expected to fail.

**Cost.** A worker that has children reads a few files in `/proc` after each call. A server that is kept must append to any other log. A thread that is kept, or given up after `join(1)`, must be a daemon, and so must a `Timer` that is never cancelled. Work that is given up in an executor holds up its task until it ends.
