# How a Python step's outcome reaches the script

## The problem

Three [wrong answers and a barred resume](bugs/python/caught-failure-shifts-the-steps.md) had two causes. A step's number was its place among the successes, and the script read the engine's words to learn whether a function was to blame.

## The number

| Choice | What becomes of it |
| --- | --- |
| A place among the successes, as before | In a resume the failed step meets its successor's work. Nothing tells a mended step from an edited script |
| The same number for a call that repeats the failed one | It keeps a retry's saved tasks. But a sweep that writes a file of settings and makes the same call looks just like a retry, and would be refused. To tell them apart takes the lead's list of written files, which a follower has only after it has asked for a step by number |
| **The nth step is step n** | It needs no record, and all hosts and launches agree. A retry in one launch starts afresh |

The first guess was the second row, since a test demanded it. It was dropped on paper, for the sweep. The engine has tried each task four times by then, so a retry by the script is rare.

Two checks asked only whether step 1 had work: that of an unwatched resume, and the renewal of the environment. A first step that had failed would have hidden all others from them, so they ask about any step.

## The kind

The log already had `Halt::BadTasks`, and now has `BadReducer`. With `--account`, the host writes the whole message to a file of the script's, and exits with 3 for those two. It is a status, and not a line, because the scripts that share one host's engine get nothing else from it.
Status 3 raises `JobFailed`, and all else `JobAborted`. A task that meets a damaged result of an earlier step aborts too.

A second class is not enough: `except Exception` is at least as common in a sweep. So an aborted job stays so. Each later `run`, and the end of the block, raise the same exception.

Whether a step is tried again with writable arrays is now the worker's decision, and only if it has protected one. It leaves a sign beside the step.

## What still reads words

- The worker, for the errors that NumPy and Cython give for a read-only array. They have no kind of their own.
- `_storage.is_trouble`, for the number of an error that a command of the program prints.
- The search for `__cause__`, by the first line that a worker has itself written.
- In the engine, three refusals that pass between hosts as text: `is_of_a_change`, `is_still_running` and `is_needless`.
