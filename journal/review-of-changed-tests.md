# A review of the changed tests

A test that changes along with the code can hide a fault. So somebody who wrote none of the 87 commits from 5d0fc182 to 524b171a read each change that they make to an existing test, checker, scenario, planted bug or excuse.
The review compiled nothing and ran no suite. Where a verdict rests on a trial, that used a release build of a68bdbaf.

## Weaker

| Commit | Change | What it cost | Outcome |
| --- | --- | --- | --- |
| a48eb6f3 | `gvcf::nothing_is_sure_of_the_reference_where_dropped_reads…` has its copy at 35x, not 45x | **It hid a new wrong answer.** On the test's own reads at 45x, 50x and 55x, a false deletion of 200 bases passed with a `GQ` of 99. The build from before these commits erred only at 70x. | [A mend](reads-that-mislead.md#a-lone-intron-between-long-exons) puts 45x back with the same assertions. It was read, not run, and came after 524b171a. By its own figures, such a deletion still passes in 2 to 6 of 20 seeds at 30x. |
| 32ef7c08 | The simulator's long reducer says that it is at work, and its excuse is gone | No seed had a sound call that is silent for longer than a stall | Restored as a process test by 200a8540 |
| fcdd108e | `check/chores.py` counts more as doubt: all forerunners of an output, and lanes that any launch has frozen | It accepts more refusals, and forgets neither when a state folder is gone. Wrong answers are judged as before. | Accepted, since it follows the product's new rule. A needless refusal is a little harder to find. |

## As strict, or stricter

| Commit | Change | Verdict |
| --- | --- | --- |
| a64813bf | Two disks are full for 25 s and 28 s, not for 60 and 10 writes | Stricter. The 60 writes took about 20 s. |
| a0eb9e70 | A loss after the seal | Only adds a test |
| bd280287, fcdd108e, a48eb6f3 | Three tests that were expected to fail must now pass | Stricter. a48eb6f3 adds one that is expected to fail, with a line in the README. |
| 6a811ef7, 1b19abbe | The model checker has teams of two, and an invariant on each member's pairs | Stricter. Its scenarios with teams of one stay. |
| 6a811ef7 | "A few" groups that have all nodes are 3, not 7 | As strict. The policy has changed, and a new test has 8 groups in teams. |
| 6a811ef7, 1b19abbe | A task on another node, a task given back, and three lost hosts | As strict. Each scenario stays, and asserts the new rule. |
| b867c259 | A large group has 5 nodes, not 4 | As strict. The policy has changed. |
| 19394216, 116501a1, 25269f03, 7b6a8f64 | Planted bugs follow the code, and five are new | None is dropped. The review did not plant them. |
| b78b47ca | A writer that wakes late must now fail | As strict. The bytes are still compared. |
| b78b47ca, dd319e01, fc317e09 | The simulators learn dates by path, `..`, and views told by their change | As strict, with one more bound on gossip |
| 179bae9a | An outbox is closed three times | Stricter |
| 3a7403cf, ec5bb2c8 | Other samples for tests of several waves, since pairs have shrunk | As strict. The assertions stay. |
| 6b3b96d9 | A plain gVCF reaches its contig's end | As strict. The old one is now refused on purpose. |
| 6ea7af8f | FASTQ files are refused within a sample of kept alignments, not beside it | As strict. The policy has changed. |
| cf68d59c | The rANS test has no empty blocks | As strict. Blocks under 32 bytes are stored raw, and the test now shuffles their order. |
| 98cb4f7a, 691466b0, 524b171a | More cases of logs, placeholders and `/tmp` | Stricter |
| 66a89e54, 2f2249a3 | An alphabet comes and goes with a code | No net change |
| 91f310a0, ddc2316a, 0a44e932, 99ab3c96, e9c6887c, af63c866, aabdd051, 73580877, 46926854 | New signatures, names and helpers | As strict |

No excuse is new, and no test is ignored.

## The engine's side

The review read teams of several, resumed saves, races of errands, the shared last check, recorded deliveries, evidence in place, fragments and linked files. It found no way to lose or double a pair, or to publish an unchecked byte.

| Trial, without faults | Result |
| --- | --- |
| One bit flipped in old evidence with its date kept: 20 places in the last 600 bytes, and one further in | All refused. The sound file was linked. |
| 200 MB with repeated values of up to 800 kB and keys about the 32 KiB limit, on two clusters, with and without a combiner | The serial bytes |
| A Python reducer leaves a large file open, which would now be linked | Refused |

Dealing by group was quadratic in the nodes within one tick, which 43a61dc3 mends. The example `large_leader` has no teams, so nothing measures that dealing at 8,000 hosts.

**A wrong guess** was that a `--reduce` command without `--map` would newly race itself under `--host-path`, since such a job claims no side effects. In one trial it was started twice both before and after the change, and its file was whole.

## From 9f6d6465 to c3423fcc

An independent review read each change that these 71 commits make to a test, harness, rig or benchmark's truth that 9f6d6465 had, beside the product's code.
It compiled nothing and ran no suite, so the restored tests were read and not run. It tried one doubt on two builds.

**Two tests that passed are now expected to fail, since a fix brought back a false call.** A third had been narrowed so that it missed a wrong haplotype, and is restored.

| Test | Change | Verdict |
| --- | --- | --- |
| `foreign::an_exon_is_known_in_a_region_where_no_read_shows_its_end` | 2fe9c974 made it an expected failure | **Weaker, and open.** The test was right, and a spliced copy's SNP passes again. `bench/spliced` has a false call in 28 of 7,200 exons, where it had 2. The README lists it, and [two mends were tried](bugs/open/spliced-copy-passes-a-false-call.md). To restore it, a region must see its neighbour's intron |
| `copies::a_lack_of_heterozygotes_confirms_a_loss_only_if_it_ends_where_that_does`, and `events::a_long_dip_is_not_confirmed_by_a_run_of_homozygosity_that_is_plainly_longer` | Their dips lost the repeats at their ends, in 09186190 and bc8652c7. The first test's four then failed the filter whatever their SNPs | **Weaker, and open.** ac66ac73 checks the rule on heterozygotes again, beside one breakpoint. It also brings back the old scenario, but as an expected failure: [such a dip now passes](bugs/open/dip-between-repeats-passes.md). Its reads are those of a true loss, so to restore it would filter those too |
| `harness/file_faults.c` | Since d388a690, calls go by `/proc/self/fd` if another account could rename the state folder. Only `mkdir` was taught that | **Weaker on some machines, and open.** If the build lies on a file server, or below another's or a group-writable folder, a pattern like `*/out.state*` misses `open64`, `rmdir`, `unlink` and `rename` there. Below root's own local folders nothing changes. `PLAIN(a)` for those four would restore it |
| `import::the_atoms_of_any_allele_make_its_haplotype` | 3f9f8699 had it stop before the step that makes the records | **Was weaker, and hid a wrong answer. Restored in a423029a,** with a fix. Of 2,971 drawn alleles, a cohort spelt another haplotype for 3, and for none before that change. Each had a `1/1` SNP inside its own `1/1` deletion |
| `file_systems::nfs` and `gluster` | A rig that has not started is tried once more | **Was weaker for NFS. Restored in d54c5b3c.** One version's failed mount had the other's failed scenario tried again. Now justified: a version whose hosts have all mounted gets no second try |
| `test_but_the_same_step_keeps_its_saved_tasks_if_it_is_tried_again` | A script's own retry is another step | Justified. [The mechanism is gone](python-outcomes.md), and the guide says so. The scenario stays and checks the output, and a resume's retry must still keep its tasks |
| `test_a_task_that_wakes_after_its_step_changes_no_file` | The late task writes through a mapping | Justified. A `write` now waits for the tracer, which the test has stopped. The same files are compared |
| `test_nor_may_tasks_fill_in_a_file_that_it_begins_anew_but_on_the_users_word` | A resume that would lose a saved task's row must be refused | Justified. The old test accepted that loss |
| `test_a_frames_columns_come_back_as_they_were` | Categories that differ between tables come as plain values | Justified. That is what `pd.concat` gives, and the changelog has it. Equal categories must keep their order |
| Four more in `test_buckets.py` | They call a step's two halves, in place of `Table.joined` | As strict |
| `test_lead.py`, `test_resumes.py`, `test_safety.py` | `JobAborted` for `JobFailed` | As strict |
| `two_versions::an_edit_does_not_hide_behind_an_open_for_writing`, and a task of `nfs.sh` | The process that is declined a read-write open goes on to read | Justified. The old commands now fail their task, which `fence` asserts. The assertions stay |
| `two_versions::a_name_that_comes_or_goes_in_the_working_folder_stops_the_job_once_a_task_uses_it` | Another message, and its resume lists by an import | As strict. The shell's resume is in `so_is_one_that_any_other_kind_of_pattern_fits` |
| `a_swap_of_the_state_folder_just_after_its_check_diverts_no_call` | It must now pass, in a group-writable folder | Justified. Elsewhere only the owner or root can make the swap, which would still divert that call |
| `a_stranger_on_a_missing_hosts_port_does_not_stop_a_minority` | It must now pass | As strict: it has moved unchanged. The new expected failure in its place tries nothing without root |
| `access::a_withdrawn_samples_closed_file_closes_none_of_another_job` | The file has two links, not three | Justified. The same patient's new file must be closed, and the other job's still open |
| `cram` and `cram_round_trip`, the indexes | An unplaced slice has a span of 1 | Justified. All other bytes are still samtools'. No test has pysam read them |
| `cram`'s read groups, `sheet_edits::overwrite_takes_no_evidence_that_a_run_from_scratch_would_not_make` | A second library's reads have other names | Justified. The old input is now refused, which `bam_input` asserts |
| `choice_of_evidence`, `reuse`, `superseded`, `upgrades::steps` | A forged manifest loses its `checksums.tsv` | Justified. It would now be refused as damaged, before the check that is under test |
| `linked_crams`, `superseded`, `upgrades::from_0_2_0`, `examples`, `caller_version` | More exact refusals, a refusal for a warning, hidden files, and a larger corpus | As strict, or stricter |
| `upgrades::recent`, `format-12.json`, the row of caller version 8 | They are of 4d26361e, not of the first candidate for 0.3.0 | Justified. [That candidate had taken an earlier build's numbers](bugs/storage/upgrade-numbers-of-4d26361e.md). All scenarios stay. Nothing now opens folders that the candidate made |
| `gvcf_input::every_passing_genotype_of_each_caller_is_kept_without_an_index`, and three cases of `import` | Gaps lie further left, so one `./.` is `0/0`, and one deletion is written a base later | Justified. Each new expectation spells the same haplotype as its input |
| `satellites::a_short_array_is_called_and_a_long_one_is_listed_whole_though_a_tile_is_mostly_unique` | The unique stretch is called, and not listed | Justified. The old test demanded the loss of true calls. No false one may appear there |
| `monitor::the_bytes_of_a_save_that_has_just_ended_are_not_a_reducers` | It is of a map task | Justified. A save has its own clock, and the test before it asserts that this moves no reducer's |
| The planted bug `overwritten-while-staged` | It follows the code | As strict. It was not planted again |
| `bench/spliced`, `.config/nextest.toml`, `record-release.sh`, and tables of cases | More kinds, slots and rows | As strict. No truth, limit or seed has changed, and no retry is added |
| Unit tests, `mpirun`, `calls::qc`, the simulator and the model checker | New fields, columns, helpers and format numbers | As strict. No rule or excuse has changed |
| `seeds::nor_does_a_silent_loss_a_second` and `so_it_does_in_a_job_that_has_only_the_team_of_all` | Since 0933018a they run 15 and 40 seeds, not 1 and 2. Two in five may exceed a limit of `cost.rs` | **Weaker, and open,** though the old ones did pass by luck. They were not wrong: they met [a real bug](bugs/open/losses-cost-more-than-their-share.md). A seed over a limit may now be over it by any amount. A slow one is cut off with its output unchecked, so 6 of 15 could hang for good. Either test excuses both limits, though each storm breaks only one. Only waste has an expected failure. To restore them, excuse one limit each, run such seeds to their end under a second bound, and add an expected failure for the slow storm |
| `foreign::a_copy_that_lacks_a_variant_makes_no_sure_heterozygote_of_a_homozygote` | It was an expected failure, which forbade a passing `0/1`. Since 681b5add it must pass, and asks for a `GQ` under 20 | **Weaker, and open.** It newly checks that the site passes and that the others are sure, but it checks no genotype. The homozygote [is still written `0/1`](bugs/calls/copy-makes-a-homozygote-heterozygous.md) in a passing record, with a `GQ` of 7, and the README no longer lists that. To restore it, keep the old assertion as an expected failure, with its known issue |
| Two tables of `failed_writes`, `caller-versions.tsv`, and how a storm's report is read | Three more scripts, a row for version 9, and a lossy decoding | As strict, or stricter |

The last three rows are of the commits from c3423fcc to 698d06d3. For the storms, the review ran the simulator from before and after the changes to the node's clocks, and got the author's counts:

| Storm | Seeds | Fail before | Fail after | The old test's seeds |
| --- | --- | --- | --- | --- |
| 430000000000 | 60 | 14 | 13 | Passed before, and fails after. Every failure is of time |
| 450000000000 | 200 | 41, at up to 2.74 times the bytes | 53, at up to 2.97 times | Both passed before, and fail after. Every failure is of bytes |

The rise from 41 to 53 neither shows a regression nor rules one out. The new tests would miss a rise to two in five more often than not. And at today's rates, about one change of the engine in twenty will still fail one of them by chance.
