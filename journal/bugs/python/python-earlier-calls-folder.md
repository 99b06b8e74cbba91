# Files are lost in the folder of an earlier call

**Showed.** Three tasks each had joblib's workers make `logstep.out()`, if it was missing, and write two files there. The job exited with 0, and the output had only the first task's. A cached `logstep.out()` did the same.

**Found by.** [An independent test](../../replaced-tests-of-jobs.md) of the fence.

**Cause.** A kept pool remembers the folder of the call that started it. That is deleted as the call ends, but a worker may write in the state folder, where it leaves notes. So the folder was made again, and nothing published it.

**Fix.** The fence refuses any change among the attempts' folders but in the attempt's own. The next attempt has a new worker.

`unwatched=True` stops no write. There the node looks after each call whether one of that worker's earlier folders is back, and fails the attempt. That had seemed impossible, since a worker could take its next call while the node still read the last folder. Now it gets none until that is deleted.
To retire each worker that has used its folder would be simpler, but would cost every task a fork and its caches.

**Test.** `test_no_file_is_lost_in_the_folder_of_an_earlier_call`, in `python/tests/test_task_files.py`.

**Cost.** One listing for each unwatched call.
