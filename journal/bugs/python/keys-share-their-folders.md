# Keys shared `$TMPDIR`, and `$LOGSTEP_OUT` if they read the variable

**Showed.** A reducer staged its values in `$TMPDIR`, and 38 of 40 keys counted other keys' files. With `os.environ["LOGSTEP_OUT"]`, 38 of 40 patients' archives held other patients' files.

**Found by.** An independent test.

**Cause.** A call has many keys. Only `logstep.out()` and a new process gave the next key another folder, and nothing renewed `$TMPDIR`.

**Fix.** The worker notes any reading of either variable. Once the scratch folder's path may be known, it looks there before each item, and gives that a new folder if files are left. It deletes none, since a cache in the worker may name them.
To look before every item would cost a traced call, many times a small key's work. inotify allows too few instances for a host's workers.

**Test.** `test_items_apart.py`.

**Cost.** One listing for each item, in a worker that has used `$TMPDIR` or started a program.
