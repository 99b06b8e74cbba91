# Open

- [What a gVCF does not tell, or plink2 cannot be told](gvcfs-and-plink2-left-open.md)
- [Three steps still start from zero at each loss of the leader](leaders-last-steps-need-one-epoch.md)
- [A key that outlasts the leader, or its own node, is never reduced](loss-discards-a-whole-wave.md)
- [Indels in a repeat can make a sample an unsure carrier of another's SNP](neighbours-snp-leaves-an-unsure-carrier.md)
- [Rare false failures, exclusions and long waits in fresh seeds of the simulator](new-control-found-by-fresh-seeds.md)
- [Between steps, a Python script fails on faults that a step survives](new-python-gives-up-between-steps.md)
- [A closed delivered folder that is moved away unasked comes back open](moved-folder-comes-back-open.md)
- [A `chmod` of a large file that a task has read takes `--trust-dates`](new-stream-large-file-in-doubt.md)
- [A rerun fails the hosts that wait for their driver's last lines](python-rerun-fails-the-finishing-launch.md)
- [A resume misses an edit of a file that the first launch has made](python-resume-misses-edit-of-its-own-file.md)
- [Finished reducers were not saved, whatever `--save-every` said](save-every-ignores-reducers.md)
- [Two needless refusals of a campaign that 0.1.0 began](upgrade-two-refusals-of-old-campaigns.md)
- [Reads that no run has seen, or that no record names, cannot be missed](reads-that-no-run-has-seen.md)
- [Bytes that change without a sign reach the output](bytes-that-change-without-a-sign.md)
- [One sick host fails the samples of `--each`](one-sick-host-fails-each.md)
- [Two Python steps see different listings of `/tmp`](python-steps-mix-listings-of-tmp.md)
- [`undo` cannot bring back an unfinished Python step](undo-misses-an-unfinished-python-step.md)
- [A lost host costs a whole wave, and two cost a save of the whole map](losses-cost-more-than-their-share.md)
- [Some errors of storage end a job at once, and one never does](errors-that-are-not-outlasted.md)
- [A drain fails the job, and a lost address ends a host](hosts-that-leave-or-lose-their-address.md)
- [One repeat stalls a large cohort, and files and threads pass their limits](costs-that-outgrow-the-job.md)
- [Three needless failures in workflows with `--each` or Snakemake](workflows-around-each.md)
- [Old results that `--overwrite` keeps, and one that it does not](old-results-that-overwrite-keeps.md)
- [One hung write stops the heartbeat](hung-write-stops-the-heartbeat.md)
- [A spliced copy of a gene may pass a false call](spliced-copy-passes-a-false-call.md)
- [Duplications and rows of short units lose true calls](repeated-sequence-loses-true-calls.md)
- [A dip between two copies of a repeat passes as a deletion](dip-between-repeats-passes.md)
- [A stop gives up a host's finished tasks at its first failed write](stop-drops-a-sick-hosts-tasks.md)
