# `--keep-going` with many bad tasks takes the leader past its memory

**Showed.** With 3,000 tasks that failed with 8 KB of text each, the leader passed 100 MiB under `--memory 16MiB`.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** It kept the whole text of every failure, for each host's streak, each task and each verdict, though it prints
only 20.

**Fix.** A streak keeps its last 256 failures, in brief. So do the cases of all but the lowest 64 tasks that await a
verdict. Only the 20 verdicts that are printed keep their text.

**Test.** `bad_tasks::over_a_thousand_long_errors_keep_the_leader_within_its_memory`.

**Cost.** A task's name and its failures' ids still take some 200 bytes for each bad task.
