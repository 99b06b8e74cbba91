# One crash of the leader counted as several

**Showed.** In the simulator, commits were slow and a bad task crashed the leader twice. Its host was excluded, which
takes three crashes. Five fail the job.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Commits of earlier epochs were still under way in that node, and each became a crash of its own.

**Fix.** Only a node's latest commit counts.

**Test.** `attempt_history::tests::a_crash_counts_against_only_the_latest_of_its_nodes_commits`.

**Cost.** None.
