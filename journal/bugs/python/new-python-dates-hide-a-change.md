# A Python resume took other people's changes for the job's own, by their dates

**Showed.** Files were added to the tasks' folders while a job was stopped, and the resume mixed both versions with status 0. That took one of: `cp -r` or `touch` on the state folder;
a folder above the inputs that was swapped, or a link that was turned, to data that had been there all along; or a host whose clock was behind the file server's.

**Found by.** Testers of the operator's chores, and of the Python module.

**Cause.** A change is the job's if it came while the job lived. The job's life was read from dates that a chore renews, the change's from a file that a move leaves alone, and the step's start from the host's clock.

**Fix.** Each step leaves a file that says what its own date is, and once that differs, only what it says counts. A file has arrived when the last folder on its way did whose inode is not the one noted (`Arrivals`).
On the state folder's file system, the host's clock is corrected by the date of a new file there (`_clock`). Where dates are whole seconds, the script waits one as it exits.

A tester broke the first fix, which went by the folders' dates alone and corrected the clock for all file systems. It missed a swapped folder once a file was added to that, and refused a job whose link was made again in each launch.
Another broke the second: a folder's arrival is now noted with its inode, and so is its absence. One that is older than the job and yet has another inode came with another working folder.

A third found a local project taken to have the fast clock of the output's server. The working folder's clock is now read too, from a file without a name.

**What stayed open in 0.1.0.** That tester found other sound jobs that are now refused, each with a way out. The same signs mean a change in the cases above, which were worse:
a file is added to a folder that a task had missed and the job then made; each host has its own copy of the project, with a file of its own in a subfolder;
or `chmod -R` reaches files that tasks have rewritten and others read. So is one whose tasks ask the sizes of the working folder's entries, among which is a wrapper's log.

**Closed.** No date decides any more who has made a change: [the watcher](../../python-scripts.md) sees that. A file with new dates counts by its checksum.

**Test.** `test_files_that_came_while_the_job_was_stopped_are_seen_whatever_the_dates` and `test_a_job_resumes_after_a_chore_that_changes_no_input`, in `python/tests/test_resumes.py`. One case of that is expected to fail, for [a file that has really changed](new-python-unchanged-job-refused.md).

**Cost.** None.
