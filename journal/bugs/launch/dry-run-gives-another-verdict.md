# `--dry-run` and `status` disagreed with the real run

**Showed.** `--dry-run` refused a campaign whose saved sample was archived. It passed a finished job that had lost its output. In a copy without the output, `status` named the original's.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** The estimate of sizes failed on a sample without files. The dry run had its own, shorter list of checks. `status` fell back on the stored path.

**Fix.** The estimate passes over such a sample. The dry run and the launch share `planning::examine`, and a finished job's output is checked. `OUT.state` always stands for the `OUT` beside it.

**Test.** `reruns::a_dry_run_gives_the_verdict_of_the_real_one`.

**Cost.** None.
