# An input that most hosts lacked for a moment ended the launch

**Showed.** Two hosts of three had no mount of the inputs for a second, just as they planned. All three exited with "cannot read", though the third could.

**Found by** the author, in the simulator.

**Cause.** The vote was taken once.

**Fix.** While most voters cannot find a file, the vote is repeated for four seconds, or for `--start-wait` and at least 30 s if some host that is asked does find it. The refusal then names them.
A listing of `call`'s lanes that most hosts fail is begun again for four seconds too. Since [names are frozen](../../frozen-names.md), the vote is a round of looks.

If it lasts longer, the launch ends on a sound host too. What most hosts find counts, as the guide says:
a file that one host alone goes on seeing looks like one on that host's own disk, and the job must not run there alone.

**Test.** `views::an_input_that_is_hidden_from_most_hosts_for_a_moment_does_not_end_the_launch`, the two after it, and `planner::tests::a_source_that_all_hosts_lack_for_a_moment_is_listed_again`.

**Cost.** On several hosts, a mistyped input is refused four seconds later, after five plans that each end at that file. One that only a few hosts have is refused after 30 s.
