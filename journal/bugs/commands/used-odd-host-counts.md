# The work of a host that lacked a mount counted

**Showed.** Each task read a file of its own, on a mount that one host lacked or had an old copy of. Or all read one file, and that host finished first, so the sound ones were excluded. An edit of all files as the job ran was missed too. All exited 0.

**Found by.** An independent test.

**Cause.** Entries were compared only with each other, and the first attempt set the job's version.

**Fix.** Before the output is made, the leader holds the table against storage. It waits 30 s for what it misses, since an independent test failed a sound job by hiding the leader's mount for a moment. A host whose attempt is refused leaves word. If its mounts differ from the leader's there, and it has found more or half the hosts (two at least) differ, there is no output. Counting the excluded hosts instead let a short job end too soon.
At first that word lasted for one launch, and an independent test got the blind answer by running the command again. It now lasts as long as the work, and a host that finds more at a resume leaves it too.
A blind host may also win every long task, so an attempt compares what it has found with the first one's after 5 s, 10 s, 20 s and so on.
Likewise, once any input of `stream` has another change time than was planned, the last check looks at all of them.

A blind leader could still win every task before a sound host had come to the path. So before the output, one host of each table of mounts looks for all that tasks have found absent, and lists what they have listed (`used/second_look`).
For a host that cannot, and has done no task, its [table on record](../launch/new-launch-all-who-are-asked-lack-a-mount.md) speaks: the job stops if it has another mount where tasks have missed something, and the leader finds that mount point bare.

**Test.** `odd_hosts`, the last two of `unheard_hosts`, and `two_versions::inputs_that_are_all_edited_as_the_job_runs_and_keep_their_dates_give_no_output`.

**Cost.** The leader alone looks at each entry [once more](used-last-check-taken-for-a-stall.md). An edit of a mapper's script stops the job even after the last mapper has ended.
If tables of mounts differ, eight hosts at a time read the table of paths, and the output waits for that, or for a hung one, for 30 s at most.
