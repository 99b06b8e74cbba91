# One repeat stalls a large cohort, and files and threads pass their limits

**Showed.** No answer was wrong.

- A genome of 840 bases had one (GATA)10 whose length differs between people. It took 3 s of processor time for 1,500 samples, 20 s for 6,000 and 212 s for 12,000, against 15 s without the repeat.
  From 10,000 on, the reducer is taken for stalled. By extrapolation one such repeat takes an hour among 100,000 samples, and a real genome has thousands.
- With `--memory 16MiB`, 150,000 empty files in `$LOGSTEP_OUT` took the leader's node to 87 MiB. That is half a gigabyte for a million. `--each` grows alike.
- Under `ulimit -n 600`, `stream` with 192 threads starts, and then fails with "Too many open files". So do 256 threads under 1,024.

**Found by.** An independent test.

**Cause.** To drop one weak allele, `without_weak_alleles` fits all classes of samples again for each doubtful one (`genotype/model`). Misread insertions are new alleles, so both numbers grow with the cohort.
The leader holds every file's name, in the saved parts and again as it lays out the output. And the check of the limit on open files counts nodes, but no threads (`host/start`).

**Open.** No fix has been tried. Hopeless alleles could be dropped all at once, and each other one weighed only in the classes that show it. Names could be paged through storage, as receipts are. The default of `--threads` could shrink to fit, and a larger one be refused.

**Test.** Each has one in `known_issues::sizes`, which is expected to fail.
