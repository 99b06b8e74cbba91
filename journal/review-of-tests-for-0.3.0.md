# A review of the tests that changed for 0.3.0

A failing fault test may be replaced only by one as strict, and only after a second reading. This is that reading, of the 80 commits after f27e194a, up to 0c854cb6.
Nothing was compiled and no suite was run. Four doubts were tried by hand on a build of 3b6f95ff.

**No changed test was found to hide a wrong answer or a loss.** One was softened after it had failed, and one had lost its bound. Both are restored.

## Weaker than before

| Commit | What changed | Verdict |
| --- | --- | --- |
| 84394cdf | The new storm `SlowChain` failed for the bytes that it stored, and was then made to spare the host of the long call | **Not justified. Restored in 4377cd38.** [Two of its first eight seeds](teams.md#halving) still fail so. The suite runs two that pass, and expects no failure |
| 9b2580e5 | `linked_evidence` compared two runs' writes only with each other | **Not justified,** since both could rewrite all evidence. **Restored in 133fe769,** as a bound of 1.5 times its size. They are 1.08 |
| 1e489941 | `a_leader_whose_plans_are_hidden_hands_over` kills the other host's node | Justified, since a member's loss opens no epoch. But the old scenario had gone. **Restored in 4377cd38** |
| 109c7344 | A true deletion in a lone deep stretch may fail `PossibleCopy`, and a copy's intron may have such a record | Justified by [the contract](../docs/caller.md#copies-that-lie-elsewhere). The genotype, `unreliable.bed` and the gVCF are now checked too. The first was an expected failure |
| adb73929 | Two tests of losses without breakpoints got repeats at their ends | Justified. Such a loss no longer passes without them, and a new test asserts that |
| c87e33b2 | Most new names in `/tmp` no longer bar a resume | Justified. The scenarios stay, and assert one listing for all tasks and a warning. A new file like one that was read still bars it |
| a5529fdb | A plain gVCF of one later chromosome is refused | Justified: it looks like a file that is cut. The case stays, with the way out |
| 2e0f0997 | An emptied log takes `assume_unchanged`, which all Python tests now give for their own signs | Justified by the contract. Purges have tests of their own |
| 4f4d9655 | `a_run_that_is_paused_at_any_step_harms_no_later_one` may obey one refusal first | Justified. The run is really paused, and all later assertions stay |
| 9d36ff01, e5d36e7f | `check/chores.py` has two more excuses for a refusal, each added after seeds failed | Justified. Each needs a lane that is really missing, and the second only loosens a rule that is new. That rule still excuses lanes which only the other site had |

## The rest

| Kind | Count | Verdict |
| --- | --- | --- |
| Unit tests that went with their mechanism | 5 | `bytes_a_thread`, `fewest`, `least_keys` and two of shell patterns. None had a scenario of a user's |
| Expected failures that now must pass | 15 | As strict or stricter, but for the deletion above. Four are new, for open bugs |
| Planted bugs | 3 moved, 2 new | The same faults and symptoms. They were not planted again for this review |
| The simulator's rules and excuses | 0 changed | It has three new storms. That of leaders fails, and is in no suite |
| The model checker, the fuzzer and the model of membership | 3 | They follow the new messages, or lose `Admission`. No assertion has gone |
| Benchmarks' gates | 0 changed | |

## Promises

| Commit | What changed |
| --- | --- |
| 040de62f | The README blamed only lost *leaders* for a job that does not end. But with keys of 8 s, and the other nodes killed in turn every 2 s, a job of about 32 s [took 352](bugs/open/loss-discards-a-whole-wave.md). **Corrected** |
| f4009751 | `--overwrite` still takes a paused job of one host for dead, from a namesake that was started later. That was moved to `docs/limits.md`. **It is a known issue again** |
| 4bd45d54 | The README no longer said that the causes of eight failed seeds are open. **Corrected** |
| a5529fdb | A plain gVCF that lacks a contig is refused. In `docs/limits.md` that replaces a wrong answer |
| 109c7344, adb73929 | True heterozygotes near a possible copy fail, and so does a loss that has neither a breakpoint nor repeats |
| c87e33b2 | Tasks do not see names that others add to `/tmp` after the job has begun |
| 2e0f0997 | A resume is refused if a log or a cache under `host_path` has been emptied |
| 2232605a | `--each-memory` is enforced, so a command that once passed may fail |
| 14d68831 | Near spliced copies, `--sites` may give `./.` where an ordinary run has a genotype, and a join of our own gVCFs may pass calls that fail from reads. The guides were narrowed to say so. Neither is a known issue |
| 0bf508fa | A resume is refused if a repaired Python step gives another result. Only the guide changed |
