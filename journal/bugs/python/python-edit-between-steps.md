# An input that was edited between two steps got into the output in both versions

**Showed.** Step 1, or the script, read a table. Somebody edited it during step 2, and step 3 read it. The script exited 0.

**Found by.** An independent test of the clients.

**Cause.** Each step has its own table of files, which was compared only when that step was reused.

**Fix.** The first host keeps the first content that the job has read of each file which the job itself does not change (`jobs/python/script/first_versions`). A step's leader holds its table against that before it finishes, and the script's own reads are held against those of earlier tasks.
To check all steps before publishing would have failed a job for an edit after a file's last use. And other hosts publish without waiting for the first.

A file counts both by its name and by its path without links, so a link that is pointed elsewhere is found too.

At first only the content of inputs counted. Now so do absences, sizes, the names in a folder, programs that end in `.py`, and the job's own files. The script's latest listing of a folder counts as a step's does.
A version is forgotten when the job changes that path, and not kept while the script has its own file open.

**Outside the contract,** by the design review's verdict on import folders and the working folder's listing, is where a sound job makes the same calls. Asking whose code lists a folder might tell them apart, but has not been tried. `test_known_mixes.py` expects a listing to fail.

- Python lists its import folders and the working folder for any import, and reads a loaded module again for any warning. So those listings, and those sources, are left out. So are hidden names, which editors and NFS put into any folder.
- `write` is not traced, so the script may have changed a file that it keeps open.

**Test.** `python/tests/test_whole_job.py`, up to `test_but_the_script_may_change_its_own_and_others_may_do_chores`.

**Cost.** Two hosts read each step's table once more, and hold an entry for each path that tasks have used. Steps that wait for another program's file to appear need it in `assume_unchanged`.
