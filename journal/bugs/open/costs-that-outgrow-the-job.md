# One repeat stalls a large cohort, and files and threads pass their limits

**Showed.** No answer was wrong.

- A genome of 840 bases had one (GATA)10 whose length differs between people. It took 3 s of processor time for 1,500 samples, 20 s for 6,000 and 212 s for 12,000, against 15 s without the repeat.
  From 10,000 on, the reducer is taken for stalled. By extrapolation one such repeat takes an hour among 100,000 samples, and a real genome has thousands.
- `--sites` with 1,200 insertions at one position takes 8 s, against 0.1 s if they lie apart. 3,000 did not end in 40 s.
- With `--memory 16MiB`, 150,000 empty files in `$LOGSTEP_OUT` took the leader's node to 87 MiB. That is half a gigabyte for a million. `--each` grows alike.
- Under `ulimit -n 600`, `stream` with 192 threads starts, and then fails with "Too many open files". So do 256 threads under 1,024.

**Found by.** An independent test.

**Cause.** To drop one weak allele, `without_weak_alleles` fits all classes of samples again for each doubtful one (`genotype/model`). Misread insertions are new alleles, so both numbers grow with the cohort.
Each line of `--sites` is an allele too. The first guess there was `as_requested`, which looks all lines up again for each. To do that once left 6 to 7 s, with over 80% of a profile in the fits, so it was taken back.
The leader holds every file's name, in the saved parts and again as it lays out the output. And the check of the limit on open files counts nodes, but no threads (`host/start`).

**Open.** Nothing else has been tried. Hopeless alleles could be dropped all at once, and each other one weighed only in the classes that show it. Names could be paged through storage, as receipts are. The default of `--threads` could shrink to fit, and a larger one be refused.

**Test.** Those in `known_issues::sizes` are expected to fail. The files have none, since it takes minutes to make enough: 16,000 with paths of 3 KB took 35 s, and stayed within the allowance.
